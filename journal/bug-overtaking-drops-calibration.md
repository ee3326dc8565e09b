# Urgent requests delay a change of precision, and get `no_model`

**Found by** an independent test of the request history (a model).

**Symptom.** A rollback to another precision took a busy box 12 s, and 10 of 360 hazard frames were refused with `no_model`.

**Cause.** Each request that overtook dropped the measurement's reservation, until the box stopped all admission for it.

**Fix.** A reservation keeps its position when a request overtakes, and in a repair if there is time for it. The rollback took 5.5 s, with no such refusal.

**Tests.** `test_calibration_keeps_its_turn_when_an_urgent_request_overtakes`, `test_repair_keeps_a_reservation_if_the_requests_stay_on_time`.
