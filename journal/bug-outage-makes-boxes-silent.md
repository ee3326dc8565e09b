# A replica's outage made running boxes silent

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** When a majority returned or a paused replica resumed, running boxes were silent and demand was
drawn as 0.

**Cause.** Silence included the time in which the replica took no reports, and restored reports had rates of
0.

**Fix.** A pause, a time without a majority and a restart are recorded as an outage. A box that was reporting
at its start gets the whole silence interval from its end, and the fleet's rates are unknown until those boxes
report or that interval ends.

**Cost.** A box that dies during the outage is silent on that replica only 25 s after it.

**Test.**
`tests/coordinator/monitoring/test_outages.py::test_boxes_are_not_silent_and_demand_is_unknown_after_an_outage`
