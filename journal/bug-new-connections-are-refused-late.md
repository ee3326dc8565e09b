# An overloaded box refused new connections late

**Found by** the independent check of a box's request history (a model).

**Symptom.** With two workers and 3,500 to 5,000 requests/s, each on a new connection, 447 to 893 of 63,147 refusals were late, by up to 0.4 s. One worker had 172 beside a gRPC stream.

**Cause.** The acceptor read the newest connection first, so in a lasting backlog the oldest waited for its end. The newest were admitted, which kept the workers busy and the backlog alive. The loop needs 110 to 160 us for such a request, and got only two thirds of a core beside two workers.

**Fix.** A connection that has waited for 15% of the deadline goes first, in seven turns of eight, until it is late. The last worker leaves its core to a backlog while the plan has slack. Workers and decoders run two steps of niceness below the loop.

| Two cores, 5 s at each rate from 3,500 to 6,500 a second | Runs with late refusals | Runs with a 504 |
| --- | --- | --- |
| The last worker waits | 3 of 4 | 2 of 4 |
| The order | 0 of 4 | 2 of 4 |
| Both | 0 of 9 | 6 of 9 |
| Both, and the loop 2 steps above the workers | 0 of 6 | 1 of 6 |
| Only the loop, 5 or 10 steps above | 0 of 4 | 3 of 4, with up to 75 |

The order is the cure. The waiting worker only shortened the backlog: 193 `stale` refusals in four runs, against 831.

**Tests.** `test_lasting_backlog_of_new_connections_does_not_starve_the_oldest`, `test_backlog_of_input_gets_the_last_core_only_while_the_plan_has_slack`.

## What remains

An INT8 box at 96 px got three times its measured peak for 3 s, beside two light tasks. Two cores kept 79 and 89% of the peak on pooled connections, 67 and 69% over gRPC, and 68% on new connections, with none late. In an earlier series one core kept 73 to 106%, with tensors, JSON and JPEG over HTTP, gRPC and TLS. The loop shares its cores with the model, and each refused request of 27 kB must still be read.
