# A surge of JSON tensors shut out the other tasks

**Found by** the independent check of a box's request history (a model).

**Symptom.** Beside 900 JSON requests/s, a task with 30 got the same share of answers as the surge, 25 to 64%.

**Cause.** Large bodies were decoded in arrival order, within 30% of the time, and refused once 45 ms old. They never reached admission, which shares the device between tasks.

**Fix.** Each route has a queue. The route with the least recent CPU time, multiplied by its task's priority, goes next. A light route may borrow 50 ms of the budget, so that it does not wait for the surge's debt. A seeded test showed a second cause: each body of the surge first used a millisecond in the queue of small jobs, and was then refused in that of large ones, which alone could use up the budget. A body now joins similar ones in the second queue at once.

**Tests.** `test_light_task_does_not_wait_behind_the_json_bodies_of_a_surge`, `test_light_route_is_decoded_beside_a_surge_and_both_get_a_limited_time`.
