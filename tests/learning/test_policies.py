import pytest

from mirabel.common.errors import InputError
from mirabel.learning.policy.policies import POLICY_NAMES, get_policy
from tests.support.commands import run_command


def test_only_the_oracle_trains_centrally():
    assert [name for name in POLICY_NAMES if get_policy(name).central] == ["oracle"]


@pytest.mark.parametrize("name", ["lazy-fedavg", "fedavg-adam"])
def test_policies_that_share_the_serving_side_of_dpp(name):
    assert get_policy(name).serving == get_policy("dpp").serving


@pytest.mark.parametrize("name", POLICY_NAMES)
def test_every_policy_has_the_accuracy_gate(name):
    assert get_policy(name).aggregation.gate_tolerance <= 0.15


def test_dotted_and_nested_overrides_change_only_their_key():
    dotted = get_policy("static", {"serving.serving_share": 0.5})
    assert dotted == get_policy("static", {"serving": {"serving_share": 0.5}})
    assert (dotted.serving.serving_share, dotted.serving.batching) == (0.5, "greedy")
    assert get_policy("static").serving.serving_share != 0.5


@pytest.mark.parametrize(
    ("name", "overrides", "message"),
    [
        ("dp", {}, "'dp'.*lazy-fedavg"),
        ("dpp", {"training.learning_rat": 1}, "learning_rat"),
        ("dpp", {"training.batch_size": 0}, "training.batch_size = 0"),
    ],
)
def test_errors_name_the_key(name, overrides, message):
    with pytest.raises(InputError, match=message):
        get_policy(name, overrides)


def test_an_override_of_a_removed_setting_is_ignored_with_a_warning(caplog):
    overrides = {"training.whitening.temperature": 1, "aggregation": {"spectral_gain_max": 1}}
    assert get_policy("dpp", overrides) == get_policy("dpp")
    assert [record.message for record in caplog.records] == ["removed_setting_ignored"] * 2


def test_a_command_prints_the_details_of_a_warning(tmp_path):
    policy = "dpp,aggregation.spectral_exponent=1"
    options = ("--data-dir", tmp_path, "--policy", policy, "--dataset", tmp_path / "missing.npz")
    result = run_command("up", *options, expected_status=2)
    assert "removed_setting_ignored key=aggregation.spectral_exponent\n" in result.stderr
