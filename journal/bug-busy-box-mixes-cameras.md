# A busy box answers clean cameras with its variant (open)

**Found by** the review of [release 0.2.0's faults](known-faults-0.2.0.md) (a model).

**Symptom and cause.** A batch runs in two parts only if it has slack and the offered rows fill at most 82% of the device. Otherwise the
variant answers all of it.

**Failed attempts.** We removed one condition of `Plan.separate_routes`, and then both. Each run had 7,860 requests in 30 s of virtual
time, 381 of them from clean cameras (one seed). A cell has the clean requests that the variant answered, the refusals and the late answers.

| Rule | Budget of 350 | Budget of 300 |
| --- | --- | --- |
| Unchanged | 60, 3, 0 | 335, 281, 0 |
| Divide whenever there is slack | 34, 3, 0 | 175, 369, 0 |
| Always divide | 0, 12, 0 | 0, 721, 2 |

The first leaves over half of the fault, and adds refusals. The second answers late, and at the lower budget refuses 440 more requests
to change the model of 335. Both were dropped.

We then reserved the second pass at admission, as for a model that trains scales. No answer was late, and the variant answered no clean request.

| Budget | 420 | 350 | 320 | 300 | 250 |
| --- | --- | --- | --- | --- | --- |
| Clean requests that it moves to the stable model | 0 | 60 | 224 | 335 | 379 |
| Further refusals | 0 | 8 | 220 | 393 | 511 |

A moved request saves at most one bad answer. So at 300 and below, the reservation
adds more bad answers than it could remove even if the variant were always wrong. At 350 it pays only if the variant loses 13 points on the clean tasks. It was dropped.

**Test.** `test_busy_box_answers_clean_cameras_with_the_stable_model` is expected to fail.
