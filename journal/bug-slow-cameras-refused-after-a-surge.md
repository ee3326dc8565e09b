# Slow cameras were refused after a surge

**Found by** the developers of that code (a model), who listed it as a known issue.

**Symptom.** For about a second after a surge, a box with a latency target refused the frames of a camera with 7 frames/s.

**Cause.** It took their gaps for pauses of the client. An unusual gap raises the mean gap only a little, so that recurring pauses stay unusual.

**Fix.** A client that was paused catches up. If the previous unusual gap [was recent](bug-first-pause-of-a-surge-is-missed.md), and the arrivals since were unusually sparse too, their mean becomes the mean gap.

**Limit.** The first gap after a surge cannot be told from a pause, so its frames can still be refused.

**Tests.** `test_slow_cameras_in_phase_are_answered_after_a_surge`, `test_recurring_pauses_of_a_client_that_catches_up_all_count_as_pauses`.
