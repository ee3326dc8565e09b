# Old copies with a bootstrap mark started a second cluster

**Found by.** An independent test of the coordinators (a model).

**Symptom.** Images of `data_dir` from before the first start committed another version 2, although each
second record proved them old.

**Cause.** A disk that is known to be old reports an empty log, and the check before a bootstrap looked only
at the logs.

**Fix.** Any replica's second record or log record vetoes a bootstrap.

**Cost.** A new fleet needs empty `progress_dir`s too.

**Test.** `test_any_second_record_keeps_marked_copies_from_starting_a_cluster` in
tests/coordinator/consensus/test_rejoin.py.
