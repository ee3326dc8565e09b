# Boxes that returned to one variant evicted the other unused variants

**Found by** an independent test of the fixes to learning (a model), before their release.

**How it showed.** The night returned to one box per round. Each continued the night variant in private, and the third
took the number of another drift's variant. When that drift returned, its cameras stayed on the stable model.

**Cause.** A continuation could evict any unused variant except its parent, like a new drift.

**Fix.** It evicts a public variant only while there is no private one, so continuations cost at most one. It
evicts none that a box serves: pairs displaced single boxes in turn, and three never met on the public variant.

**Cost.** Later boxes get `no_free_variant`, and keep serving the public variant, until three contribute to it.

**Test.** In `tests/learning/test_closing.py`:
`test_boxes_that_return_to_a_variant_one_by_one_evict_at_most_one_other`.
