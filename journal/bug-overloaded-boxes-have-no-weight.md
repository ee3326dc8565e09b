# A burst above a box's capacity gave the whole round to the quiet boxes

**Found by** an independent test under load (a model).

**How it showed.** Three of ten metered boxes got 400 requests a second. They gave 87% of the fleet's answers, reported
`no_compute`, and had none of the round's weight.

**Cause.** Labels added weight only at the next step, and these boxes had no idle time for one.

**Fix.** At a checkpoint whose step is waiting for compute, a box with no drift counts its labels at once. With no step it
uploads zeros, so the quiet boxes move the model by their own share only. The manifest notes `no_compute`, and
`boxes` still shows `not_learning`. Reserving compute was rejected, since it would refuse requests with no drift to learn.

**Cost.** The stable model moves less during such a burst, and the overloaded boxes still teach it nothing. A native
trainer that the host starves delivers no checkpoint, so its box has no weight until the next round. In the
round in which a burst begins, its boxes' short updates set the norm limit, and quiet boxes can be `norm_clipped`.

**Test.** `tests/box/training/test_trainer.py::test_labels_that_get_no_compute_count_once_in_their_own_round`.
