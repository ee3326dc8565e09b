from typing import get_args

import pytest

from mirabel.common.errors import InputError
from mirabel.harness.events import Crash, Drift, Event, FileKind
from mirabel.harness.faults.chaos import add_chaos, add_damage
from mirabel.harness.scenario import DEFAULT_TASK_MIX, list_bundled_scenarios, load_scenario
from tests.support.scenarios import create_event, create_scenario

HEAD = 'name = "test"\nduration_s = 100\n'
EVENT = HEAD + "[[events]]\nstart_s = 1\nduration_s = 2\n"


@pytest.mark.parametrize("name", list_bundled_scenarios())
def test_bundled_scenario_loads_with_overrides(name):
    scenario = load_scenario(name, seed=0, box_count=7)
    assert (scenario.name, scenario.seed, scenario.box_count) == (name, 0, 7)
    assert scenario.events == load_scenario(name).events


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('name = "test"', "duration_s"),
        ('name = "a\\u001b[2J"\nduration_s = 9', "none of them a control character"),
        (HEAD + "box_cuont = 3", "box_cuont"),
        (HEAD + "box_count = 0", "box_count = 0"),
        (HEAD + "box_count = 60001", "box_count = 60001"),
        (HEAD + "coordinator_count = 2", "coordinator_count = 2"),
        (HEAD + "[traffic]\nrate_per_s = nan", "traffic.rate_per_s = nan"),
        (HEAD + "[traffic]\ntask_mix = { road_hazard = 1 }", "'road_hazard'"),
        (HEAD + "[traffic]\ntask_mix = { road_hazards = 0 }", "task_mix"),
        (HEAD + "[traffic]\ntask_mix = { road_hazards = -1 }", "-1"),
        (HEAD + '[data]\nsource = "absent.npz"', "absent.npz"),
        (HEAD + '[data]\nsource = "~nobody-at-all/a.npz"', "data.source"),
        (HEAD + '[traffic]\ntask_mix = { "road hazards" = 1 }', "'road hazards'"),
        (EVENT + 'kind = "Surge"', "expected one of surge, drift"),
        (EVENT + 'kind = "serge"', "events[0].kind = 'serge'"),
        (EVENT + 'kind = "surge"\ntask = "doors"\nrate_per_s = 1', "events[0].task = 'doors'"),
        (EVENT + 'kind = "offline"\nfactor = 1', "factor"),
        (EVENT + 'kind = "offline"\nboxes = [0, 300]', "events[0].boxes[1] = 300"),
        (EVENT + 'kind = "offline"\nboxes = [0.5, 0.2]', "boxes = [0.5, 0.2]"),
        (EVENT + 'kind = "pause"\ntarget = "leader"', "target = 'leader'"),
        (EVENT + 'kind = "pause"\ntarget = "coordinator:3"', "target = 'coordinator:3'"),
        (EVENT + 'kind = "pause"\ntarget = "coordinator:0"\nboxes = [0, 0.5]', "boxes ="),
        (EVENT + 'kind = "partition"\ntarget = "box"', "target = 'box'"),
        (EVENT + 'kind = "crash"\ntarget = "trainer"\ndisk = "old"', "disk = 'old'"),
        (HEAD + '[[events]]\nkind = "offline"\nstart_s = 101\nduration_s = 1', "start_s = 101"),
    ],
)
def test_error_is_one_line_with_the_file_key_and_value(tmp_path, text, expected):
    path = tmp_path / "bad.toml"
    path.write_text(text)
    with pytest.raises(InputError) as raised:
        load_scenario(path)
    message = str(raised.value)
    assert message.startswith(str(path))
    assert expected in message
    assert "\n" not in message


def test_windows_file_with_a_relative_dataset_path(tmp_path):
    (tmp_path / "own.npz").touch()
    text = HEAD + '[data]\nsource = "own.npz"\nweights = "v1"\n'
    (tmp_path / "test.toml").write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert load_scenario(tmp_path / "test.toml").data.source == str(tmp_path / "own.npz")
    assert load_scenario(tmp_path / "test.toml").data.weights == str(tmp_path / "v1")


def test_adjacent_box_ranges_cover_each_box_once():
    edges = [0, 0.07, 0.3, 0.55, 1]
    events = [create_event("offline", 0, 1, boxes=edges[i : i + 2]) for i in range(4)]
    ranges = [event.select_boxes(100) for event in create_scenario(*events).events]
    assert ranges == [range(7), range(7, 30), range(30, 55), range(55, 100)]


def test_only_drifts_with_one_name_share_a_distribution():
    names = [{"name": "rain"}, {"name": "rain"}, {}, {}]
    scenario = create_scenario(
        *(create_event("drift", i, 1, task="road_hazards", **keys) for i, keys in enumerate(names))
    )
    distributions = list(map(scenario.get_distribution, scenario.select_events(Drift)))
    assert distributions[0] == distributions[1]
    assert len(set(distributions)) == 3


@pytest.mark.parametrize("coordinator_count", [3, 5])
def test_chaos_has_every_kind_and_loses_only_a_minority_of_disks(coordinator_count):
    base = create_scenario(coordinator_count=coordinator_count, duration_s=40, round_period_s=4)
    schedules = [add_chaos(base, seed, list(DEFAULT_TASK_MIX)) for seed in range(60)]
    assert add_chaos(base, 0, list(DEFAULT_TASK_MIX)) == schedules[0]
    assert len({scenario.events for scenario in schedules}) == 60
    loss_counts = set()
    for scenario in schedules:
        assert set(map(type, scenario.events)) == set(get_args(Event))
        crashes = [crash for crash in scenario.select_events(Crash) if crash.coordinator]
        loss_counts.add(sum(crash.disk != "kept" for crash in crashes))
    assert max(loss_counts) == coordinator_count // 2


def test_damage_reaches_every_kind_of_file_on_one_coordinator_a_run():
    base = create_scenario(coordinator_count=3, duration_s=60, round_period_s=4)
    kinds = set()
    for seed in range(20):
        scenario = add_chaos(
            add_damage(base, seed, get_args(FileKind)), seed, list(DEFAULT_TASK_MIX)
        )
        crashes = [crash for crash in scenario.select_events(Crash) if crash.coordinator]
        assert len({crash.target for crash in crashes if crash.disk != "kept"}) == 1
        kinds |= {crash.file for crash in crashes}
    assert kinds == set(get_args(FileKind))
