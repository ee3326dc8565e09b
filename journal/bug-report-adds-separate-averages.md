# The report added the weights of separate averages

**Found by** an independent test of the dashboard and the report in a browser (a model).

**Symptom.** The surging boxes had 50.0% in every round, while they had all of variant 1 and none of the
stable model.

**Cause.** `summarize_rounds` summed the weights of all variants.

**Fix.** The report gives each model's share. `surging_weight_share` is their mean, weighted by requests as in
the simulator.

**Cost.** summary.json has one more key per round.

**Test.** `tests/harness/results/test_results.py::test_surging_share_is_given_for_each_models_own_average`
