"""Whatever boxes upload and the operator commands, in any order, the next round is decided."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

import numpy as np
import uvloop
from hypothesis import example, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from mirabel.cluster import publishing
from mirabel.cluster.backups import write_backup
from mirabel.common.errors import InputError, OperationError
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import TaskSpec
from tests.support.clusters import SMALL_SPEC
from tests.support.coordinators import restore_replica, run_embedded_replica

SPEC = replace(SMALL_SPEC, input_shape=(8, 8))
CROWDING, HAZARDS = SPEC.tasks
TASK_LISTS = {
    "numbered": SPEC.tasks,
    "named": (replace(CROWDING, class_names=tuple("abcd")), HAZARDS),
    "renamed": (replace(CROWDING, class_names=tuple("wxyz")), HAZARDS),
    "added_class": (replace(CROWDING, class_count=5), HAZARDS),
    "added_named_class": (TaskSpec("crowding", 5, class_names=tuple("abcde")), HAZARDS),
    "added_task": (*SPEC.tasks, TaskSpec("doors", 2, class_names=("open", "shut"))),
    "added_numbered_task": (*SPEC.tasks, TaskSpec("doors", 2)),
    "added_count": (*SPEC.tasks, TaskSpec("doors", kind="count")),
    "added_multi_label": (*SPEC.tasks, TaskSpec("doors", 3, kind="multi_label")),
}
task_lists = st.sampled_from(list(TASK_LISTS))
group_sizes = st.lists(st.integers(1, 3), min_size=1, max_size=5)


class Fleet:
    """Each public method is one step of a sequence."""

    def __init__(self, replica):
        self._replica = replica
        self._path = replica.layout.directory / "input.npz"
        self._backup_path = replica.layout.directory / "saved.zip"
        self._random = np.random.default_rng(0)

    async def publish_model(self, task_list, canary_tag):
        model = self._replica.model.replace_tasks(TASK_LISTS[task_list])
        self._path.write_bytes(model.serialize(model.initialize_weights(2)))
        await self._run_command(publishing.publish_model, self._path, canary_tag, True)

    async def promote_canary(self):
        await self._run_command(publishing.promote_canary, True)

    async def replace_gate_data(self, task_list):
        spec = replace(SPEC, tasks=TASK_LISTS[task_list])
        inputs = self._random.integers(256, size=(20, 8, 8), dtype=np.uint8)
        labels = tuple(np.arange(20) % (task.label_max + 1) for task in spec.tasks)
        write_dataset(self._path, spec, LabelledData(inputs, labels))
        await self._run_command(publishing.replace_gate_data, self._path)

    async def roll_back(self, index):
        manifests = await asyncio.to_thread(self._replica.operator.list_manifests)
        versions = [1, *(item.version for item in manifests)]
        await asyncio.to_thread(self._replica.operator.roll_back, versions[index % len(versions)])

    async def write_backup(self):
        await asyncio.to_thread(write_backup, self._replica.operator, self._backup_path)

    async def restore_backup(self):
        if not self._backup_path.exists():
            await self.write_backup()
        round_number, _ = await self._replica.get_open_round()
        await restore_replica(self._replica, self._backup_path, round_number + 1000)
        await asyncio.to_thread(self._replica.operator.resume_fleet)

    async def close_round(self, drifted_group_sizes):
        """Three boxes train each model, and each group has a drift that no other has had."""
        replica, uploads = self._replica, []
        state = await asyncio.to_thread(replica.operator.freeze_fleet)
        round_number, version = state.round, state.model.version
        content = await asyncio.to_thread(replica.operator.download_model, version)
        model = replica.model.read_architecture(content)
        count = model.task_count
        groups = [(0, 0, 3), *((item.variant, 0, 3) for item in state.model.variants)]
        groups += [(0, 20, size) for size in drifted_group_sizes]
        for group, (variant, score, size) in enumerate(groups):
            scores = (score, *[0] * (count - 1))
            record = TrainingRecord(
                (100,) * count, (60,) * count, (1 / count,) * count, 50, version, variant, scores
            )
            delta = 1e-3 * self._random.standard_normal(model.parameter_count, np.float32)
            payload = encode_update(model, record, delta)
            uploads += [
                replica.create_upload(
                    f"box-{round_number}-{group}-{index}", round_number, version, payload
                )
                for index in range(size)
            ]
        await asyncio.gather(*map(replica.send_upload, uploads))
        manifest = await replica.decide_round(round_number)
        listed = [item.box_id for item in (*manifest.updates, *manifest.rejected)]
        assert sorted(listed) == sorted(item.box_id for item in uploads)

    async def _run_command(self, command, *arguments):
        """A command may be refused, but no replica may fail in it."""
        with contextlib.suppress(InputError):
            try:
                await asyncio.to_thread(command, self._replica.operator, *arguments)
            except OperationError as error:
                if "no coordinator succeeded" in str(error):
                    raise


async def run_steps(directory, steps):
    async with run_embedded_replica(directory, spec=SPEC) as replica:
        fleet = Fleet(replica)
        for name, *arguments in [*steps, ("close_round", [])]:
            await getattr(fleet, name)(*arguments)


@given(
    st.lists(
        st.one_of(
            st.tuples(st.just("publish_model"), task_lists, st.sampled_from([None, "depot=a"])),
            st.tuples(st.just("replace_gate_data"), task_lists),
            st.tuples(st.just("roll_back"), st.integers(0, 20)),
            st.tuples(st.just("close_round"), group_sizes),
            st.tuples(st.sampled_from(["promote_canary", "write_backup", "restore_backup"])),
        ),
        min_size=4,
        max_size=10,
    )
)
@example([("close_round", [3] * 4), ("close_round", [3] * 5)])
@example([("publish_model", "named", None), ("replace_gate_data", "named"), ("roll_back", 0)])
@example([("replace_gate_data", "added_task"), ("publish_model", "added_count", "depot=a")])
@settings(max_examples=settings().max_examples // 20, deadline=None)
def test_the_next_round_is_always_decided(steps):
    with tempfile.TemporaryDirectory() as name:
        uvloop.run(run_steps(Path(name), steps))
