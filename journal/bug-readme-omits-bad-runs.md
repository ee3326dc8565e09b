# The README gave the good runs without the bad ones

**Found by.** An audit of the README against the journal (a model).

**Symptom.** "None of 10 million was late or lost" was true of three runs on a calm host, while the same source had 51,479 late requests on another scenario, and collapsed when the host withheld more.
"No request was lost" omitted 1,770 that were never sent. The flood's late requests, the demo's failures, the size of the fault check and the boxes behind "about 10 s" were missing.
The known issues counted one loss, one wrong answer and no leak, because the others were filed as limits. P1 had lost the words "150 ms" and "at admission".

**Cause.** Each headline was written from its latest series, and the list of bugs was on another page, sorted by subject.

**Fix.** Each headline gives its conditions and its worse runs. The open bugs are one list in the README, worst first.

**Test.** `test_known_issues_name_exactly_the_expected_failures` ties that list to the tests. Nothing checks the figures but reading.
