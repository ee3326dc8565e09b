# No input may stop the rounds

**Problem.** Two valid inputs put every replica in a crash loop: five new drifts while four variants
were in use, and gate data with class names while the stable model had numbered classes. Any
exception in a close ended the process, and the fenced round was due again at each restart.

**A failed close.** A close may be killed at any point and leaves only work to repeat, so an exception
in it corrupts nothing. It is now reported as an unreachable peer is: in the heartbeat, which moves
the close to another replica, and in `status`. Retries back off from 1 to 30 s, because a close holds
the gate's lock, which `publish` needs. Every other task of a replica still ends the process.

| Option | Verdict |
| --- | --- |
| Skip the round after some failures | Rejected. A full disk or a lack of memory would discard updates that have receipts. One model's step is already contained, with a reason, and `rollback` skips a round on request |
| Report the failure and retry | Chosen |

**The gate's data.** `gate-data` matched names against every known task, and a close against the
stable model's.

| Option | Verdict |
| --- | --- |
| Each command builds the next close's gate, and is refused if that fails | Not enough. A `rollback` past the publish that named the classes would be refused, when it is needed most. A fleet already in the crash loop would stay blocked |
| Closes match names against every known task too | Chosen. An index keeps its meaning for the life of the fleet, so data that the known tasks can read suits every version |

Only `publish` changes the known tasks, and only `gate-data` the data. Each runs the close's reader on
the pair that its compare-and-swap would commit. `rollback`, `promote` and a restore cannot break it.

**Evidence.** `tests/coordinator/api/test_command_sequences.py` draws sequences of drifts, publishes,
promotions, gate data, rollbacks, backups and restores against a real replica. Its fixed example of
five drifts crashes 0.2.0. 300 random sequences of 4 to 10 steps passed; the suite runs five.

**A box that is too old for a version.** After a reboot with no floor it refuses every request, since
the version that proves its disk current is one that it cannot load. A coordinator could name the
newest version that the box can load instead. That was rejected: the coordinator knows a box's release
only from its last report, so a box that had been upgraded and then got an old disk could go back to
an older version. The refusal now says what a reboot does.

**A side effect.** The added steps changed the schedules of the protocol simulation, whose search then
missed one planted bug, an append that ignores the fence, within its 200 seeds. Only 2 of 500 seeds
exposed it in 0.2.0, and 5 of 700 afterwards: a whole upload must fall between the fence and the seal.
That search now delays the fence's replies, and 7 of 100 seeds expose it.
