# After a restart of the replicas, equal boxes got weights 25 times apart

**Found by** an independent check of clients' requests (a model).

**How it showed.** All replicas restarted 14 s before a round's end. Two of nine equal boxes had 0.88 of the weight.

**Cause.** A restarted controller has no label fractions at first. A score without them counts labels, and one with
them counts requests.

**Fix.** At the close, an update without fractions takes the median of the others'. That covers boxes of earlier
releases too.

**Cost.** Such updates miss the running sum, and are read from disk.

**Tests.**
`tests/learning/test_aggregation.py::test_a_box_that_has_heard_no_label_fractions_weighs_as_much_as_its_equals`.
