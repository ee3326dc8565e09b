# A stray request or an idle bus put a healthy box in trouble

**Found by.** An independent test of the fixes of the reports (a model)

**Symptom.** One request to a task's route gave its box the state `camera_fault` for a day of uptime, across reboots.
So did 15 s in which a bus sent nothing.

**Cause.** Every route that had ever had a request was a camera, and [every absent camera was a fault](bug-blank-camera-counts-as-serving.md).

**Fix.** A route can be `absent` only once ten of the agent's ticks have seen requests to it. Until then it just leaves
the report. An absent camera is a fault only while another camera of its box sends.

**What remains.** A box cannot tell a camera that was switched off from a dead one. So a box whose cameras have all
died gets only the warning `cameras are absent`, and one with a single camera off is `camera_fault`.

**Tests.** `test_route_is_missed_only_if_it_was_in_regular_use` and
`test_box_whose_cameras_are_all_absent_is_idle_and_only_a_warning`.
