"""See journal/bug-batch-minimum-accepted.md."""

from tests.learning.test_batch_dependence import assert_independent_rows, create_model
from tests.support.known_issues import mark_known_issue


@mark_known_issue("no probe has a batch whose mean is in the range that triggers the dependence")
def test_model_whose_batch_dependence_no_probe_triggers_answers_each_row_alone(monkeypatch):
    model = create_model(monkeypatch, lambda x: 8 * x if 0.36 < x.mean() < 0.365 else x)
    assert_independent_rows(model, model.prepare(model.initialize_weights(0), 1).compute_features)
