# A credential change records its intent first

## The problem

`restore` adds the changes that the operator's directory recorded after the backup. A command recorded its change after the reply.
With one replica down, the reply takes 5 s, and a test (by a model) that pressed Ctrl-C in that time got a stolen box's credential back from a restore.

## Options

| Option | Outcome |
| --- | --- |
| Poll the box's entry every 0.2 s during the command (0.4.0) | It narrows the window, and does not cover the viewer or the operator. Deleted |
| Fsync an intent before sending | Chosen. There is no window |
| Resolve an intent by repeating its command | Rejected: it could revoke a box that another directory has enrolled since, and nobody would receive a new credential |
| Resolve it by a read alone | Rejected: the command's write may still be in flight, and land after the read |
| Resolve it by a read after the lease has expired | Rejected: it needs the time at which a killed process ended |
| Rewrite the generation with its own value, and then read | Chosen. The new revision fails the precondition of every delayed attempt |

A running command holds a lock on its intent, so that parallel commands do not cancel each other. Intents are resolved after a command
that succeeds, so that a fleet that is down costs no second timeout.

An `enroll` that reached no replica removes its intent: a restore often follows such failures, and would otherwise lock out a working box. A
`revoke` keeps it, since the operator's purpose is clear and the error is cheap to undo.

## Costs

Four more fsyncs on the operator's machine for each such command. If a restore follows an unresolved `enroll` that never took effect, the box
must be enrolled again. Records of 0.3.0 and older hold only a generation, so `status` asks to repeat their command.

## Other directories

A restore read only its own directory, so it silently revived a box that another copy had revoked. No directory can know of its copies.
Refusing every old credential would mean enrolling thousands of buses again, and the boxes are no witnesses, since a revoked one
would not tell. So `restore` refuses until the operator names the other copies, whose records and intents it then imports, or states that there are none.
