# A label with a class name got 400 after a rollback to numbered classes

**Found by** an independent test of the clients (a model).

**Symptom.** Version 2 named the classes of version 1. After `rollback 1`, a label by name got 400, with its whole body.

**Cause.** The box ordered two definitions of a task by class count alone. On a tie the named one came first, so the
numbered one seemed to conflict with it, and replaced it.

**Fix.** The box orders them by count and then by names, as the coordinator does.

**Cost.** None.

**Test.** `test_class_names_stay_known_after_a_rollback_to_numbered_classes`.
