# A server's restart waited for the idle-priority trainer to exit

**Found by.** Independent test of the box (a model).

**Symptom.** Beside one busy process, a hung server was replaced after 25 to 31 s, and a box whose server had died
exited after 15 s.

**Cause.** The supervisor waited without a timeout for the killed trainer, which needs CPU time to unmap its memory.

**Fix.** It gives the trainer normal priority where that is permitted, waits 0.2 s at most, and reaps it later.

**Cost.** Without that permission, the old trainer's memory may overlap the new one's.

**Test.** `test_restart_and_exit_do_not_wait_for_a_trainer_that_is_slow_to_die` in tests/box/test_box_processes.py.
