"""After a restore, a model may give the index of a task or class another meaning."""

import contextlib
import random
import time
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.task_history import TaskHistory
from mirabel.box.training.trainer import Trainer
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.spec import TaskSpec

WEATHER = TaskSpec("weather", 3, class_names=("sun", "rain", "snow"))


async def install_tasks(box, *tasks):
    model = box.fleet.model.replace_tasks((*box.fleet.model.spec.tasks, *tasks))
    digest = box.fleet.add_file(model.serialize(model.initialize_weights(1)))
    await box.wait_for_version(version := box.fleet.add_version(digest).version)
    return version


@pytest.mark.parametrize("fault", [None, "upgrade", "damage"])
@pytest.mark.parametrize(
    ("task", "expected_labels"),
    [
        (TaskSpec("graffiti", 3), []),
        (TaskSpec("weather", 3, class_names=("sun", "rain", "fog")), [0, 1]),
        (TaskSpec("weather", 4, class_names=(*WEATHER.class_names, "fog")), [0, 1, 2]),
    ],
)
async def test_labels_train_only_the_task_and_class_that_they_named(
    box, fleet, task, expected_labels, fault
):
    model = fleet.model
    await box.boot()
    version = await install_tasks(box, WEATHER)
    examples = Examples(
        inputs=np.zeros((4, *model.spec.input_shape), model.input_dtype),
        task_indices=np.array([0, *[model.task_count] * 3]),
        labels=np.array([1, 0, 1, 2]),
        is_wrong=np.ones(4, bool),
        versions=np.full(4, version),
        variants=np.zeros(4, np.int8),
    )
    with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
        writer.append_record(LabelRecord(time.time(), examples))
    if fault == "upgrade":
        for path in box.data_dir.glob("tasks*.json"):
            path.unlink()
    await install_tasks(box)
    await box.boot()
    await install_tasks(box, task)
    if fault == "damage":
        (box.data_dir / "tasks.json").write_bytes(bytes(100))

    learner = Mock()
    trainer = Trainer(box.data_dir, model, lambda _: learner, Mock(), Mock(), SharedState(model))
    trainer.accept_job(await box.receive_job(), 0.0)
    assert learner.add_examples.call_args.args[0].labels.tolist() == [1, *expected_labels]


@pytest.mark.parametrize("is_parked", [False, True])
@pytest.mark.parametrize(
    ("is_restore", "is_same_file", "expected"),
    [(True, False, [0]), (False, False, [0, 1]), (True, True, [0, 1])],
)
async def test_unnamed_class_that_is_added_again_after_a_restore_has_a_new_meaning(
    box, fleet, is_restore, is_same_file, expected, is_parked
):
    """A rollback or the same file keeps it. A parked box never sees the model without the class."""

    def add_model(model, **changes):
        seed = 0 if is_same_file else len(fleet.pointers)
        digest = fleet.add_file(model.serialize(model.initialize_weights(seed)))
        return fleet.add_version(digest, command_version=len(fleet.pointers) + 1, **changes).version

    first, *others = fleet.model.spec.tasks
    larger = fleet.model.replace_tasks((replace(first, class_count=first.class_count + 1), *others))
    await box.boot()
    await box.wait_for_version(version := add_model(larger))
    inputs, zeros = np.zeros((2, *larger.spec.input_shape), larger.input_dtype), np.zeros(2, int)
    labels = np.array([0, first.class_count])
    with contextlib.closing(LabelLogWriter(box.data_dir, 1 << 20)) as writer:
        examples = Examples(inputs, zeros, labels, zeros > 0, zeros + version, zeros)
        writer.append_record(LabelRecord(time.time(), examples))
    changes = {"restored_version": version + 1} if is_restore else {}
    job = await box.receive_job()
    await box.stop()
    learner = Mock()
    trainer = Trainer(
        box.data_dir, fleet.model, lambda _: learner, Mock(), Mock(), SharedState(larger)
    )
    trainer.accept_job(job, 0.0)
    add_model(fleet.model, **changes)
    if not is_parked:
        await box.boot()
        await box.wait_for_version(version + 1)
    add_model(larger, **changes)
    await box.boot()
    await box.wait_for_version(version + 2)
    trainer.accept_job(await box.receive_job(), 0.0)
    assert learner.add_examples.call_args.args[0].labels.tolist() == labels[expected].tolist()


@pytest.mark.parametrize("seed", range(20))
def test_random_restores_and_publishes_mix_no_two_unnamed_classes(seed):
    """Files "a" and "b" append different classes. A round may leave the stable file unchanged."""
    generator, small = random.Random(seed), (TaskSpec("weather", 3),)
    history, meanings, digest = TaskHistory(1).add_version(1, small, "first"), {1: None}, "first"
    for version in range(2, 30):
        meaning = meanings[version - 1]
        if (draw := generator.random()) < 0.3:
            meaning, digest, history = None, "first", history.add_restore(version, small)
        elif meaning is None:
            meaning = digest = generator.choice("ab")
        elif draw < 0.7:
            digest = str(version)
        meanings[version] = meaning
        tasks = (TaskSpec("weather", 4),) if meaning else small
        history = history.add_version(version, tasks, digest)
        versions = np.array([key for key, value in meanings.items() if value], np.int64)
        zeros = np.zeros_like(versions)
        examples = Examples(zeros, zeros, zeros + 3, zeros > 0, versions, zeros)
        kept = versions[history.mask_labels(examples, version).labels == 3]
        assert not meaning or {meanings[key] for key in kept.tolist()} == {meaning}
