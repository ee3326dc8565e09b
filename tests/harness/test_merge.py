"""What `merge` reads from the boxes' logs and from the file of faults."""

import json
from datetime import UTC, datetime

import msgspec

from mirabel.harness.data.pools import load_pools
from mirabel.harness.history.events import (
    AcceptanceObservation,
    Injection,
    ReceiptObservation,
    read_events,
)
from mirabel.harness.history.run import create_history, get_history_directory
from mirabel.harness.injections import describe_scenario
from mirabel.harness.runner.merge import merge_parts
from mirabel.harness.runner.remote_run import PART_FILE_NAME, Part
from mirabel.wire.boxes import Receipt
from tests.support.scenarios import create_scenario

START_TIME = 1_800_000_000
DIGEST = "ab" * 32


def merge_one_part(directory, log_entries=(), faults=""):
    scenario, part_directory = create_scenario(box_count=2), directory / "part"
    run = describe_scenario(scenario, load_pools(scenario).spec, "dpp", "real", 1)
    create_history(part_directory, run)
    part = Part(
        scenario=scenario, start_time=START_TIME, box_indices=(0, 1), observes_coordinators=True
    )
    (get_history_directory(part_directory) / PART_FILE_NAME).write_bytes(msgspec.json.encode(part))
    time = datetime.fromtimestamp(START_TIME + 1, UTC).isoformat()
    lines = (json.dumps({"time": time} | item, separators=",:") + "\n" for item in log_entries)
    (log_file := directory / "boxes.log").write_text("".join(lines))
    (fault_file := directory / "faults.toml").write_text(faults)
    merge_parts([part_directory], directory / "merged", fault_file, [log_file])
    return read_events(directory / "merged")


def test_receipt_comes_from_the_verdict_and_not_from_the_acceptance(tmp_path):
    accepted = {"event": "upload_result", "round": 1, "result": "uploaded", "digest": DIGEST}
    verdict = {"event": "upload_verdict", "round": 1}
    entries = [
        accepted | {"node": "box-0000"},
        accepted | {"node": "box-0001"},
        verdict | {"node": "box-0000", "state": "absent", "receipt": None},
        verdict | {"node": "box-0001", "state": "counted", "receipt": DIGEST},
    ]
    events = merge_one_part(tmp_path, entries)
    receipts = [event.receipt for event in events.get_events(ReceiptObservation)]
    assert receipts == [Receipt(1, "box-0001", DIGEST)]
    accepted_ids = [event.box_id for event in events.get_events(AcceptanceObservation)]
    assert accepted_ids == ["box-0000", "box-0001"]


def test_pause_of_a_trainer_is_not_a_pause_of_its_box(tmp_path):
    faults = (
        '[[faults]]\nkind = "pause"\ntarget = "trainer"\nnodes = ["box-0001"]\n'
        f"start_time = {START_TIME + 1}\nend_time = {START_TIME + 2}\n"
    )
    (injection,) = merge_one_part(tmp_path, faults=faults).get_events(Injection)
    assert (injection.target, injection.box_indices) == ("trainer", (1,))
