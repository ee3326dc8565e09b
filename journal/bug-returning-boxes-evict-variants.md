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

The state machine in `tests/learning/test_lifecycle.py` still asserted that `no_free_variant` leaves no number unused, and failed on rare
random sequences. It now permits this rule's case, and no other.

## A failed attempt to remove the cost (open)

We let a box with two rejected updates evict any public variant that no box serves, except its parent. Four boxes returned to one of four
public variants, over 20 closes with synthetic updates:

| Rounds between two returns | Rejected updates, before and after | Evicted variants | Boxes that share the public variant at the end |
| --- | --- | --- | --- |
| 1 | 3, 3 | 1, 1 | 3, 3 |
| 3 | 9, 15 | 1, 3 | 3, 1 |
| 5 | 15, 9 | 1, 3 | 3, 1 |

The evictions came back, and the fourth box never learned, so the change was dropped. The box cannot join the first one's private variant,
which holds that box's steps. No complete fix exists: boxes that learn alone need one private variant each, and there are four numbers.
`test_second_box_that_returns_to_a_drift_alone_learns` is expected to fail.
