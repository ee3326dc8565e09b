import msgspec
import numpy as np
import pytest

from mirabel.box.serving.label_queue import LabelQueue, LabelWrite
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.frames import FrameSettings
from mirabel.box.storage.label_log import LabelLogReader
from mirabel.learning.model.model import Model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.operations import OperationCounter
from mirabel.learning.training.store import ExampleStore
from tests.support.fake_coordinator import FakeFleet
from tests.support.learning import load_small_model
from tests.support.waiting import wait_until

TASKS = (TaskSpec("passengers", 1, kind="count"), TaskSpec("objects", 63, kind="multi_label"))
MODEL = Model(ModelSpec(TASKS, input_shape=(224, 224, 3)))
LABELS = (10_000, (1 << 63) - 1)


def save_labels(directory, row_count, **options):
    config = FakeFleet(load_small_model()).create_box_config(directory, **options)
    settings = msgspec.structs.replace(config.fleet, model=MODEL.spec)
    config.data_dir.mkdir()
    state, frame = SharedState(MODEL), np.ones(MODEL.spec.input_shape, np.uint8)
    queue = LabelQueue(msgspec.structs.replace(config, fleet=settings), MODEL, state)
    for index in range(row_count):
        write = LabelWrite(
            str(index), index % 2, frame.tobytes(), [LABELS[index % 2]], [True], index, 0
        )
        assert queue.add_write(write)
    while queue.is_busy:
        wait_until(queue.poll_writes)
    return [record.examples for record in LabelLogReader(config.data_dir).read_records()]


def test_large_frames_and_labels_of_every_kind_reach_the_trainers_store(tmp_path):
    store = ExampleStore(MODEL, get_policy("dpp").training, OperationCounter(), seed=0)
    for examples in save_labels(tmp_path, 300):
        store.add_examples(examples, 0.0)
    slots = store.find_recent_slots(1.0)
    assert len(slots) == 300
    batch = store.draw_batch(slots, np.ones(2, np.float32), 1.0)
    assert batch.labels.tolist() == [LABELS[index] for index in batch.task_indices]


@pytest.mark.parametrize("bytes_max", [2 << 20, 8 << 20])
def test_burst_above_the_logs_limit_keeps_the_newest_labels_within_it(tmp_path, bytes_max):
    parts = save_labels(tmp_path, 100, label_log_bytes_max=bytes_max)
    versions = np.concatenate([examples.versions for examples in parts]).tolist()
    assert versions == list(range(100 - len(versions), 100))
    assert 0.7 * bytes_max < len(versions) * MODEL.spec.input_bytes <= bytes_max


def test_last_label_of_a_boot_is_a_repeat_after_the_log_has_evicted_it(tmp_path):
    """A power cut can lose the mark on its stored frame."""

    def write_labels(*token_hashes):
        queue, states = LabelQueue(config, model, SharedState(model)), []
        for token_hash in token_hashes:
            inputs = bytes(model.spec.input_bytes)
            assert queue.add_write(LabelWrite("", 0, inputs, [1], [True], 1, 0, token_hash))
            states.append(wait_until(queue.poll_writes)[0].state)
        return states

    model, server = load_small_model(), ServerSettings(stored_frames=FrameSettings())
    config = FakeFleet(model).create_box_config(tmp_path, server=server, label_log_bytes_max=8192)
    config.data_dir.mkdir()
    assert write_labels(1) == ["stored"]
    assert write_labels(*range(2, 20), 1) == ["stored"] * 18 + ["duplicate"]
    assert not (config.data_dir / "labels" / f"{1:012d}").exists()
    assert write_labels(1) == ["duplicate"]
