import re
from pathlib import Path

import numpy as np
import pytest

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.label_segments import pack_position
from mirabel.box.storage.outbox import LabelOutcomes, Outbox
from mirabel.common.files import compute_digest
from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import load_model
from mirabel.learning.training.unused_labels import UsedLabels as ProductUsedLabels
from mirabel.wire.client import Upload
from tools.promise_check import model
from tools.promise_check.evidence import Result
from tools.promise_check.history import (
    BoxDisk,
    History,
    LabelBatch,
    ManifestView,
    StoredLabel,
    StoredUpdate,
    Traffic,
    UsedLabels,
)
from tools.promise_check.label_checks import check_label_use, check_stored_labels
from tools.promise_check.label_observer import LabelObserver, is_in_log
from tools.promise_check.mutations import MUTATIONS


def create_label(position: int, row: int = 0) -> StoredLabel:
    return StoredLabel(position, row, task_index=0, label=1, version=1, variant=0)


@pytest.mark.parametrize(
    ("stored_rows", "accepted_count", "expected_rules"),
    [
        ([5, 6], 2, []),
        ([5], 1, []),
        ([5, 6], 0, []),  # the reply was lost
        ([5], 2, ["labels accepted_but_not_stored"]),
        ([5, 7], 1, ["labels wrong_frame"]),
        ([5, 6, 6], 2, ["labels stored_twice"]),
        ([5, 6], 3, ["labels accepted_twice"]),
    ],
)
def test_stored_labels_must_be_the_posted_ones(stored_rows, accepted_count, expected_rules):
    answers = [[create_label(0, 5)], [create_label(0, 6)]]
    batch = LabelBatch("box", 0, answers, accepted_count=accepted_count)
    disk = BoxDisk("box", [create_label(0, row) for row in stored_rows])
    result = Result()
    check_stored_labels(History(1, Traffic(label_batches=[batch]), box_disks=[disk]), {}, result)
    assert list(result.violations) == expected_rules


@pytest.mark.parametrize(
    ("second_before", "second_count", "segment_numbers", "dropped_count", "expected_rules"),
    [
        (4, 4, [0], 0, []),
        (4, 3, [0], 0, ["labels lost"]),
        (4, 3, [0], 1, []),
        (4, 4, [], 1, ["labels lost"]),  # the two waiting labels were evicted
        (4, 4, [], 2, []),
        (3, 5, [0], 0, ["labels counted_twice"]),
    ],
)
def test_each_label_counts_once_waits_or_is_dropped(
    second_before, second_count, segment_numbers, dropped_count, expected_rules
):
    updates = [
        StoredUpdate(1, "a", 4, False, UsedLabels(0, []), UsedLabels(4, [])),
        StoredUpdate(
            2, "b", second_count, False, UsedLabels(second_before, []), UsedLabels(9, [7])
        ),
    ]
    manifests = [
        {"round": item.round, "reason": None, "updates": [{"box_id": "box", "digest": item.digest}]}
        for item in updates
    ]
    labels = [create_label(position) for position in range(1, 11)]
    disk = BoxDisk("box", labels, 0, updates, segment_numbers, dropped_count)
    views, result = [ManifestView("replica", 0, 0, manifests)], Result()
    check_label_use(History(1, Traffic(), manifest_views=views, box_disks=[disk]), {}, result)
    assert list(result.violations) == expected_rules


@pytest.mark.parametrize("bits", [None, 2.0])
@pytest.mark.parametrize("value", [0, 1])
def test_the_observer_reads_what_the_product_writes(tmp_path, bits, value):
    backbone = load_model(read_dataset(model.write_datasets(tmp_path)[1])[0])
    images = model.generate_traffic_dataset()["images"][[9, 3]]
    columns = map(np.array, ([0, 2], [4, 5], [False, True], [7, 7], [0, 1]))
    writer = LabelLogWriter(tmp_path, 1 << 20)
    writer.append_record(LabelRecord(0.0, Examples(images, *columns)))
    writer.close()
    end = pack_position(writer.end)
    record = TrainingRecord((0, 0, 1), (0, 0, 0), (1, 0, 0), 1)
    delta = np.full(backbone.parameter_count, value, np.float32)
    payload = encode_update(backbone, record, delta, bits)
    next_used = ProductUsedLabels.create(end, np.array([end - 1]), ((1, 5),))
    upload = Upload(3, "box", 7, compute_digest(payload), payload)
    Outbox(tmp_path).write_upload(upload, LabelOutcomes(next_used=next_used))
    (log_file := tmp_path / "log").write_text('{"event":"labels_dropped","label_count":6}\n')
    disk = LabelObserver(History(1, Traffic()), "box", tmp_path, log_file).disk
    assert disk.labels == [StoredLabel(end - 1, 9, 0, 4, 7, 0), StoredLabel(end, 3, 2, 5, 7, 1)]
    used = UsedLabels(0, []), UsedLabels(end, [end - 1], [[1, 5]])
    assert disk.updates == [StoredUpdate(3, upload.digest, 1, not value, *used)]
    assert disk.dropped_count == 6


def test_the_observer_finds_the_waiting_labels_of_a_compacted_segment(tmp_path):
    images = model.generate_traffic_dataset()["images"][:8]
    record, used = LabelRecord(0.0, Examples(images, *np.zeros((5, 8), int))), ProductUsedLabels()
    writer = LabelLogWriter(tmp_path, 80 * images[0].nbytes, 1, lambda: used)
    writer.append_record(record)
    (log_file := tmp_path / "log").touch()
    observer = LabelObserver(History(1, Traffic()), "box", tmp_path, log_file)
    labels, waiting = observer.disk.labels.copy(), pack_position(writer.end) - np.array([5, 1, 0])
    for _ in range(12):  # with a waiting label in each segment, none is simply deleted
        end = pack_position(writer.end)
        used = ProductUsedLabels.create(end, np.union1d(used.list_exceptions(), [*waiting, end]))
        writer.append_record(record)
    writer.close()
    observer.read_files()
    assert [x.position for x in labels if is_in_log(observer.disk, x)] == waiting.tolist()
    (tmp_path / "labels" / "000000000001.compacted").unlink()
    observer.read_files()
    assert not any(is_in_log(observer.disk, label) for label in labels)


@pytest.mark.parametrize("damaged_offset", [0, 100], ids=["length", "body"])
def test_the_observer_reads_the_records_after_a_damaged_one(tmp_path, damaged_offset):
    images = model.generate_traffic_dataset()["images"]
    writer = LabelLogWriter(tmp_path, 1 << 20)
    for row in (9, 3):
        columns = map(np.array, ([0], [4], [False], [7], [0]))
        writer.append_record(LabelRecord(0.0, Examples(images[[row]], *columns)))
    writer.close()
    (segment,) = tmp_path.glob("labels/" + 12 * "[0-9]")
    content = bytearray(segment.read_bytes())
    content[damaged_offset] ^= 1
    segment.write_bytes(content)
    (log_file := tmp_path / "log").touch()
    disk = LabelObserver(History(1, Traffic()), "box", tmp_path, log_file).disk
    assert disk.labels == [StoredLabel(pack_position(writer.end), 3, 0, 4, 7, 0)]


def test_every_rule_has_a_planted_violation():
    source = "".join(path.read_text() for path in Path(model.__file__).parent.glob("*_checks.py"))
    rules = set(re.findall(r'add_violation\(\s*"([^"]+)"', source))
    assert len(rules) > 40
    assert rules <= MUTATIONS.keys()


def check_disks(*disks):
    updates = {item.round: item for disk in disks for item in disk.updates}
    manifests = [
        {"round": number, "reason": None, "updates": [{"box_id": "box", "digest": item.digest}]}
        for number, item in updates.items()
    ]
    views, result = [ManifestView("replica", 0, 0, manifests)], Result()
    check_label_use(History(1, Traffic(), manifest_views=views, box_disks=[*disks]), {}, result)
    return list(result.violations)


def create_update(round_number, start, stop):
    used = UsedLabels(start, []), UsedLabels(stop, [])
    return StoredUpdate(round_number, str(round_number), stop - start, False, *used)


@pytest.mark.parametrize(("skipped_end", "expected_rules"), [(4, []), (5, ["labels lost"])])
def test_old_disk_skips_only_the_labels_that_its_original_counted(skipped_end, expected_rules):
    labels, first = [create_label(position) for position in range(1, 7)], create_update(1, 0, 2)
    original = BoxDisk("box", labels, 0, [first, create_update(2, 2, 4)], [0])
    copy = BoxDisk("box", labels, 6, [first, create_update(3, skipped_end, 6)], [0])
    assert check_disks(original, copy) == expected_rules


@pytest.mark.parametrize(("start", "expected_rules"), [(2, []), (4, ["labels lost"])])
def test_labels_of_an_undone_round_must_count_again(monkeypatch, start, expected_rules):
    monkeypatch.setattr("tools.promise_check.label_checks.list_lost_rounds", lambda _: {2})
    updates = [create_update(1, 0, 2), create_update(2, 2, 4), create_update(9, start, 6)]
    labels = [create_label(position) for position in range(1, 7)]
    assert check_disks(BoxDisk("box", labels, 0, updates, [0])) == expected_rules
