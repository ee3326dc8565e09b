# Most late requests were counted as refused

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** After a server was stopped for 1 or 2 s in a surge, the dashboard counted 17 to 23 of about 208
late requests. Its tile could read 0 beside a late box.

**Cause.** The box counted only its 504 replies. The report also counts a 503 or a 200 that comes after the
deadline. The tile showed the rate between the last two reports, beside a count of boxes over 5 minutes.

**Fix.** A refusal after the deadline counts as late and not as refused rows. A connection also counts a
complete reply that an earlier one delays beyond its deadline. The tile counts requests over the same 5
minutes.

**Cost.** Late refusals no longer raise the controller's refusal counts. Pipelined requests that are read
together get the earliest possible arrival, so the box can count too many of them. A refusal that is delayed
in a pipeline counts as both refused and late. A 503 at a limit is not timed.

**Test.** `tests/box/serving/test_late_requests.py`
