# Two valid spellings of a label were refused

**Found by.** Independent test of the clients (a model).

**Symptom.** The count `2.0`, and `STRASSE` for the class `Straße`, gave the whole body 400.

**Cause.** The decoder took no floats, and names were compared in lower case.

**Fix.** A count may be a whole float. A name that matches no class is compared case-folded, and taken if exactly one
class matches. Folding in the first comparison would have merged classes that stored models keep apart.

**Cost.** None.

**Test.** `test_other_spellings_of_a_count_and_a_class` in tests/box/serving/test_labels.py.
