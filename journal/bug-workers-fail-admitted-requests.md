# An overloaded box with several workers fails admitted requests

**Found by** an independent test of the request history (a model), and a developer's mixed load.

**Symptom.** In 8 of 10 onsets of a surge, a two-core box sent 504 to 13 to 76 requests. In a steady overload it did so to a few per cent of those with a 70 ms timeout.

**Cause.** The plan gave each worker a whole core, although the event loop needs one too. Overtaking used up all slack of the overtaken requests. A pipelined request was planned
as if its reply did not wait for other workers.

**Fix.** Every request keeps [half of its wait as slack](one-admission-rule.md#several-workers), and a pipelined one ends no sooner than any batch before it.
One run of four still had two 504s, among 1,500 urgent answers.

**Tests.** `test_onset_of_a_surge_is_on_time_although_it_slows_the_workers`, `test_overtaken_requests_are_on_time_although_the_speed_of_workers_varies`, `test_request_whose_reply_would_wait_past_its_deadline_is_refused`.
