# A late label was stored with a later frame that reused its id

**Found by.** The project's own documentation; an independent test (a model) reproduced it.

**Symptom.** Frame A's label was accepted for frame B, which took A's id after A had been evicted.

**Cause.** Only the last evicted generation of ids was kept.

**Fix.** Hashes of the last million evicted answers are kept, so the label is `ambiguous`.

**What remains.** A label has only an id, so the box can refuse it only if it remembers the id's other use. In two
cases it cannot, and only ids that are unique, as the manual requires, prevent them.

- *A restart.* No answer may wait for the disk, so for any scheme a power cut can follow an answer before anything
  about it is durable. Take a run in which that answer had id 17, and one in which it had id 18. The disks are equal
  afterwards. In both, another frame has id 17, before or after the cut, and a label for 17 arrives. The second run must
  accept it and the first must not, on equal evidence. A durable flag for "ids may be missing" does not separate them:
  it would refuse every label after every power cut.
- *Many answers.* With a bounded memory, two different sets of past ids leave the same state. For an id that is in only
  one, the box again gives the same reply to a repeat and to a first use. A filter that never forgets errs toward
  refusal, and ends by refusing all labels.

tests/known_issues/test_stored_frames_without_evidence.py shows both.

**Cost.** 13 bytes per evicted answer with an id, up to 14 MB. A client that reuses ids for other frames now gets
`ambiguous` for much longer.

**Test.** `test_id_that_repeats_long_after_its_eviction_is_ambiguous` in tests/box/serving/test_labels.py.
