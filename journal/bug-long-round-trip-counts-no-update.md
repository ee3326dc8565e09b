# A box with a round trip of 2.4 s had no update counted

**Found by.** A lead from an independent test of clients and models (a model).

**Symptom.** Behind such a link a box had no update counted in 7 rounds of 60 s, and its first model after 137 s.

**Cause.** Each success reset the timeout to 2 s. So every request first failed on all replicas, twice, since a new
connection needs three round trips.

**Fix.** Once a reply has needed a raised timeout, the timeout stays at four times the fastest reply since. One fast
reply ends that. On the same link, in one run, 6 of 7 updates counted, and the first model came after 51 s.

**Cost.** Until a reply takes under 0.5 s, such a box needs up to 16 s to leave a hung replica.

**Test.** tests/wire/test_slow_link.py.
