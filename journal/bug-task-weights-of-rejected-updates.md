# A manifest's task weights included those of rejected updates

**Found by** an independent test of averaging (a model).

**How it showed.** A round counted one update with weights 0.15, 0.11 and 0.74, rejected two, and recorded 0.45, 0.17
and 0.38.

**Cause.** The mean was taken in the plan, before routing and the gate.

**Fix.** Each contribution carries its weights, and the manifest takes the mean over the counted ones that have a
weight.

**Cost.** None.

**Tests.**
`tests/coordinator/api/test_publishing.py::test_a_manifest_has_the_task_weights_of_its_counted_updates_only`.
