# An answer that flow control held got no status in a drain

**Found by** the developers of that code (a model), who listed it as a known issue.

**Symptom.** The connection ended with GOAWAY, and the call with nothing.

**Cause.** A closing connection discarded the streams that waited for their window.

**Fix.** They get trailers with `UNAVAILABLE`, which flow control does not hold. The drain has waited 2 s for the window by then.

**Test.** `test_answer_that_flow_control_holds_gets_a_status_when_the_box_drains`.
