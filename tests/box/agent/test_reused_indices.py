"""After a restore, a model may give the index of a task or class another meaning."""

import contextlib
import time
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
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
@pytest.mark.parametrize(("is_restore", "expected"), [(True, [0]), (False, [0, 1])])
async def test_unnamed_class_that_is_added_again_after_a_restore_has_a_new_meaning(
    box, fleet, is_restore, expected, is_parked
):
    """A rollback keeps the meaning. A parked box never sees the model that lacks the class."""

    def add_model(model, **changes):
        digest = fleet.add_file(model.serialize(model.initialize_weights(len(fleet.pointers))))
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
