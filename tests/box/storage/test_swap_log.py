import json
import time

import pytest

from mirabel.box.agent.swap_recorder import SwapRecorder
from mirabel.box.shared_state import SWAP_COUNT_MAX, SharedState
from mirabel.box.storage import swap_log
from mirabel.box.storage.swap_log import SwapEntry, append_swaps, read_periods
from mirabel.common.errors import InputError, OperationError
from mirabel.common.toml_files import encode_toml
from tests.support.commands import invoke_command
from tests.support.fake_coordinator import FakeFleet, FakeReplica
from tests.support.learning import load_small_model

MODEL = load_small_model()
NOON = 1_585_742_400  # 2020-04-01T12:00:00Z


def append_boot(directory, boot_id, *swaps):
    append_swaps(directory, [SwapEntry(1, boot_id, swap[0], *swap) for swap in swaps])


def test_swaps_before_a_clock_correction_get_their_true_date_once(tmp_path):
    state = SharedState(MODEL)
    recorder = SwapRecorder(tmp_path, state)
    state.set_serving_version(4)
    recorder.record_swaps(-time.monotonic())  # the clock starts in 1970
    state.set_serving_version(4, variant=2)
    recorder.record_swaps(NOON - time.monotonic())
    SwapRecorder(tmp_path, state).record_swaps(NOON - time.monotonic())  # a restarted agent
    first, second = read_periods(tmp_path, NOON)
    assert first == (pytest.approx(NOON, abs=30), second.start_time, 4, 0)
    assert second == (pytest.approx(NOON, abs=30), None, 4, 2)


def test_period_of_a_crashed_box_ends_when_it_was_last_alive(tmp_path):
    def run_box(version, start_time):
        state = SharedState(MODEL)
        state.set_serving_version(version)
        SwapRecorder(tmp_path, state).record_swaps(start_time - time.monotonic())

    run_box(4, NOON)
    assert read_periods(tmp_path, NOON + 1)[0].end_time is None
    assert read_periods(tmp_path, NOON + 600)[0].end_time == pytest.approx(NOON, abs=30)
    run_box(5, NOON + 3600)
    first, second = read_periods(tmp_path, NOON + 3601)
    assert (first.end_time, second.end_time) == (pytest.approx(NOON, abs=30), None)


def test_log_is_bounded_and_a_torn_line_loses_only_itself(tmp_path, monkeypatch):
    monkeypatch.setattr(swap_log, "FILE_BYTES_MAX", 2000)
    for version in range(1, 200):
        append_boot(tmp_path, 1, (NOON + version, version, 0))
    path = tmp_path / "swaps.jsonl"
    path.write_bytes(path.read_bytes()[:-9] + b"\0\xff")
    append_boot(tmp_path, 2, (NOON + 300, 200, 0))
    versions = [period.version for period in read_periods(tmp_path, NOON)]
    assert versions == [*range(versions[0], 199), 200]
    assert 20 < len(versions) < 50


def test_command_names_the_model_at_a_time(tmp_path):
    fleet = FakeFleet(MODEL)
    fleet.replicas.append(FakeReplica(fleet))
    fleet.replicas[0].url = "http://127.0.0.1:8400"
    config, path = fleet.create_box_config(tmp_path), tmp_path / "config.toml"
    path.write_bytes(encode_toml(config))
    config.data_dir.mkdir()
    append_boot(config.data_dir, 1, (NOON, 7, 0), (NOON + 60, 8, 1), (NOON + 120, 0, 0))
    append_boot(config.data_dir, 2, (NOON + 600, 9, 0))

    for text in ("2020-04-01T12:01:30Z", "2020-04-01 14:01+02:00", "2020-04-01t12:01:00z"):
        assert json.loads(invoke_command("served", path, "--at", text, "--json")) == [
            {
                "from": "2020-04-01T12:01:00.000Z",
                "until": "2020-04-01T12:02:00.000Z",
                "version": 8,
                "variant": 1,
            }
        ]
    assert invoke_command("served", path).splitlines()[-1].split()[1:] == ["-", "9", "0"]
    for text in ("2020-04-01T12:05Z", "2019-01-01", "2999-01-01"):
        with pytest.raises(OperationError, match="no record"):
            invoke_command("served", path, "--at", text)
    with pytest.raises(InputError, match="ISO 8601"):
        invoke_command("served", path, "--at", "1/4/2020")


def record_many_swaps(state, recorder, wall_time):
    clock_offset_s = wall_time - time.monotonic()
    for version in range(1, 2 * SWAP_COUNT_MAX):
        state.set_serving_version(version)
        recorder.record_swaps(clock_offset_s)


def test_late_clock_correction_dates_the_whole_boot(tmp_path):
    recorder = SwapRecorder(tmp_path, state := SharedState(MODEL))
    record_many_swaps(state, recorder, 0)
    recorder.record_swaps(NOON - time.monotonic())
    assert read_periods(tmp_path, NOON)[0].start_time == pytest.approx(NOON, abs=60)


def test_swaps_during_a_disk_fault_are_logged_after_it(tmp_path):
    recorder = SwapRecorder(directory := tmp_path / "missing", state := SharedState(MODEL))
    record_many_swaps(state, recorder, NOON)
    directory.mkdir()
    recorder.record_swaps(NOON - time.monotonic())
    versions = [period.version for period in read_periods(directory, NOON)]
    assert versions == list(range(1, 2 * SWAP_COUNT_MAX))


@pytest.mark.parametrize("restarts_agent", [False, True])
def test_suspend_is_a_gap_and_moves_no_earlier_swap(tmp_path, monkeypatch, restarts_agent):
    recorder = SwapRecorder(tmp_path, state := SharedState(MODEL))
    state.set_serving_version(4)
    recorder.record_swaps(clock_offset_s := NOON - time.monotonic())
    read_clock = time.clock_gettime
    monkeypatch.setattr(
        time,
        "clock_gettime",
        lambda clock: read_clock(clock) + 9000 * (clock == time.CLOCK_BOOTTIME),
    )
    recorder.record_swaps(clock_offset_s + 9000)
    if restarts_agent:
        SwapRecorder(tmp_path, state).record_swaps(clock_offset_s + 9000)
    before, after = pytest.approx(NOON, abs=60), pytest.approx(NOON + 9000, abs=60)
    assert read_periods(tmp_path, NOON + 9000) == [(before, before, 4, 0), (after, None, 4, 0)]


def test_entry_survives_an_append_that_a_power_loss_left_as_zeros(tmp_path):
    append_swaps(tmp_path, [SwapEntry(1, 1, version, NOON, version, 0) for version in (1, 2)])
    with (tmp_path / "swaps.jsonl").open("ab") as file:
        file.write(bytes(100))
    append_swaps(tmp_path, [SwapEntry(1, 2, 1, NOON + 60, 3, 0)])
    assert [period.version for period in read_periods(tmp_path, NOON + 60)] == [1, 2, 3]
