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
to change the model of 335. Both were dropped. Counting the second pass at admission is untried: it may prevent the late answers, but the
pass takes the same time from a full device.

**Test.** `test_busy_box_answers_clean_cameras_with_the_stable_model` is expected to fail.
