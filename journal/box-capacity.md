# Telling an operator a box's capacity

**Problem.** Nothing said how many frames a box answers. A study found the runtime's own speed to be a poor guide: on four
cores, 0.4.0 answered 326 frames/s of 720p JPEG where the runtime alone reached 1,244.

**`mirabel profile`** therefore runs the real server, and offers it Poisson arrivals with the load generator's client.

| Option | Why not |
| --- | --- |
| Read the server's calibration | It covers neither decoding, nor HTTP, nor the slack that random arrivals need |
| A closed loop | It finds the peak, and not the rate at which almost nothing is refused: 85 against 72 frames/s in one run of ResNet-18 in float32 |
| Bisection | One noisy step misleads it. The search descends from an overload, so a noisy step costs 7% and three seconds |
| A whole box, with a coordinator | It needs a fleet, and the trainer only takes what serving leaves. The cost of labels is left out, which the manual says |

The first search repeated its ramp whenever a long step passed. A server whose answers fall in an overload then got the same
rate 16 times, so the rate now rises by a growing factor instead.

**`init` and `publish`** time the model on four rows and one thread, for at most about a second. The whole profile took 15 s
in that run, much of it to import PyTorch and start a server, and would describe the wrong machine anyway. In `publish`
the coordinator does it, because the operator's machine may lack the model's code. The figure is printed as an upper bound.
A first version added the 250 µs that the choice of precision allows for a request. That is more than a small model's
whole request, so the figure was neither a bound nor an estimate.
