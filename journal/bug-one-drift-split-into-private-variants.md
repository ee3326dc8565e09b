# Healthy boxes with one drift were split into private variants

**Found by** an independent test of the fixes to learning (a model), before their release.

**How it showed.** The frames of six boxes darkened together. Five were `isolated` on four private variants, and the
sixth got `no_free_variant` in every round. In 0.3.0 they share one variant.

**Cause.** A new rule gave its own variant to each certain box whose sketch disagreed with the other founders'. But
the first updates of one drift can be nearly orthogonal.

**Fix.** The rule is removed, and the test that it had changed is restored.

**Cost.** A faulty box that alarms in the same round as a drift is among its founders, until its alarm on that variant
separates it.

**Test.** `tests/learning/test_closing.py::test_unrelated_updates_found_one_variant_and_only_if_certain`.
