from tests.harness.simulation.conftest import dataset_file as dataset_file
from tests.harness.simulation.conftest import write_scenario as write_scenario
from tests.harness.simulation.test_simulation import DRIFT, simulate
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a new box alarms later, and has no earlier examples to restyle")
def test_box_that_boots_into_a_drift_learns_it_as_fast_as_one_that_meets_it_later(write_scenario):
    drift = DRIFT | {"boxes": [0, 0.5], "name": "tilt_left"}
    error_rates = []
    for start_s in (0, 30):
        path = write_scenario(drift | {"start_s": start_s}, duration_s=start_s + 20)
        error_rates.append(simulate(path).error_rates["drifted"][-1])
    assert error_rates[0] < error_rates[1] + 0.03
