# A box that hangs, cannot write its floor, or has no clock

## The watchdog

A PyTorch model with three threads ran once before the fork. The server inherited OpenMP's pool without
its threads, and waited for ever. The factory now runs only in the children. That removes this cause,
but nothing would have noticed the next one.

| Option | Verdict |
| --- | --- |
| The supervisor requests `/v2/health/live` | Needs TLS and a free connection, and fails under the overload that the box is built to survive |
| A heartbeat in every iteration of the loop | Costs every request, and an idle loop does not iterate |
| The supervisor writes to the wake-up eventfd and checks that it was read | Built first, and dropped before it ran under load: other threads write to that eventfd too, so a busy server can look unread at every probe |
| **The same wake-up, and the loop counts its wake-ups in shared memory** | One wake-up every 2.5 s |

It counts missed probes and not seconds, so a pause of the whole box is not a hang. It restarts all three
children with new shared state: the trainer's device and the coordinators' rates both assume counters
that never fall within a boot. Only the announced model is carried over, which keeps P3 and needs no
coordinator.

## The floor on a read-only disk

The agent wrote the floor at every boot, even with the same value, and refused to serve if it could not.
It now skips that write. A second case has the same effect: the box stores version 8, fails to raise the
floor from 7, and reboots. It now serves 7, which it still has, because it downloads nothing further
until 8 is announced. Writing the floor before the model would also avoid that, but a full data disk
would then leave the floor ahead and stop the box.

## The budget's clock

With a clock that starts in 1970 at each boot, the month never ended and only its first day's share was
ever available. The budget now stores its own clock, which follows the wall clock forwards and otherwise
advances with uptime. A bus that never learns the time and runs eight hours a day gets a third of its
budget. The coordinators' `Date` header would give it all, but a box that is out of budget sends no
request, so uptime would still be needed.

## Time to serve after a boot

Without a coordinator, from the command to a ready server, on two or three cores:

| Model | Seconds |
| --- | --- |
| Reference, metered, five boots | 0.93 to 1.04 |
| Reference, native, five boots | 0.78 to 0.96 |
| ResNet-18 at 96 px, three boots | 4.96 to 5.66 |
| The same, after the agent stopped building the model before it announces | 4.10 to 4.62 |

The goal of 2 s is missed with PyTorch: its import takes 1.8 s, and the export to ONNX, the session and
the calibration 1.5 s. Storing the exported graph, and serving without importing PyTorch, is the way on.
