"""Variants, published models and the gate's data on one real replica."""

import asyncio
import functools
import json
import re
import shutil
from datetime import UTC, datetime

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from mirabel.cluster import publishing
from mirabel.cluster.backups import write_backup
from mirabel.common.errors import InputError, OperationError
from mirabel.coordinator.aggregation.fleet_aggregator import ModelAggregator
from mirabel.coordinator.protocol import history
from mirabel.coordinator.protocol.archive import Archive
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.exchange.deltas import apply_delta
from mirabel.learning.exchange.updates import (
    TrainingRecord,
    create_random_update,
    encode_update,
    replace_record,
)
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import TaskSpec
from mirabel.scheduling.demand import DemandReport
from mirabel.wire.boxes import Report
from tests.support.commands import invoke_command
from tests.support.coordinators import restore_replica
from tests.support.waiting import wait_until_async


def write_model(replica, name, *added_tasks):
    model = replica.model.replace_tasks((*replica.model.spec.tasks, *added_tasks))
    path = replica.layout.directory / name
    path.write_bytes(model.serialize_version(model.initialize_weights(7)))
    return model, path


def label_random_inputs(model, weights):
    """Return data on which `weights` are always right."""
    random = np.random.default_rng(0)
    inputs = random.integers(256, size=(200, *model.spec.input_shape), dtype=np.uint8)
    inputs *= random.random(inputs.shape) < 0.1
    answers = model.prepare(weights).predict_all(inputs).argmax(axis=2)
    return LabelledData(inputs, tuple(answers.T))


async def run_command(replica, *arguments):
    arguments += ("--data-dir", replica.layout.directory, "--json")
    output = await asyncio.to_thread(invoke_command, *arguments)
    return json.loads(re.search(r"^[\[{].*", output, re.MULTILINE | re.DOTALL)[0])  # after progress


async def read_directive(replica, box_id, software_version="0.2.0"):
    demand = DemandReport(1, 1, 1.0, *[(0, 0)] * 5)
    report = Report(box_id, demand, 1, 0.0, 0.0, software_version=software_version)
    return await replica.create_client(box_id).send_report(report)


async def commit_updates(replica, payloads):
    round_number, version = await replica.get_open_round()
    for box_id, payload in payloads.items():
        await replica.send_upload(replica.create_upload(box_id, round_number, version, payload))
    return await replica.decide_round(round_number)


def create_three_updates(model):
    return {f"south-{index}": create_random_update(model, index) for index in (1, 2, 3)}


def create_novel_update(model):
    record = TrainingRecord((100, 100), (60, 10), (0.5, 0.5), 10, drift_scores=(20, 0))
    delta = np.random.default_rng(1).standard_normal(model.parameter_count, np.float32)
    return encode_update(model, record, 1e-3 * delta)


async def test_a_variant_with_one_contributor_goes_only_to_that_box(replica, tmp_path):
    ordinary = {"quiet": create_random_update(replica.model, 0)}
    manifest = await commit_updates(
        replica, ordinary | {"drifted": create_novel_update(replica.model)}
    )

    assert {item.box_id: item.variant for item in manifest.updates} == {"drifted": 1, "quiet": 0}
    assert (
        abs((datetime.now(UTC) - datetime.fromisoformat(manifest.decided_at)).total_seconds()) < 600
    )
    digest = manifest.variants[0].model_digest
    pointer = (await read_directive(replica, "drifted")).model
    assert (pointer.assigned_variant, pointer.variants[0].digest) == (1, digest)
    assert (await read_directive(replica, "quiet")).model.variants == ()
    assert (await replica.create_client("quiet").read_version(2)).variants == ()
    for kind in ("models", "deltas"):
        assert (await replica.send_request("GET", f"/v1/{kind}/{digest}", "quiet", "box"))[0] == 404
    _, delta = await replica.send_request("GET", f"/v1/deltas/{digest}", "drifted", "box")
    await run_command(replica, "export", 2, "--variant", 1, "-o", tmp_path / "variant")
    base = replica.config.initial_model_file.read_bytes()
    assert apply_delta(replica.model, base, delta) == (tmp_path / "variant").read_bytes()
    with pytest.raises(OperationError, match="version 2 has no variant 3"):
        await run_command(replica, "export", 2, "--variant", 3)

    # It outlives a round that does not train it, a rollback in each direction and a restore.
    assert (await commit_updates(replica, ordinary)).variants == manifest.variants
    assert (await asyncio.to_thread(replica.operator.roll_back, 1)).model.variants == ()
    await asyncio.to_thread(replica.operator.roll_back, 2)
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    version = await restore_replica(replica, tmp_path / "backup.zip")
    [variant] = (await read_directive(replica, "drifted")).model.variants
    assert (variant.digest, variant.created_version) == (digest, version)
    assert (await replica.send_request("GET", f"/v1/models/{digest}", "drifted", "box"))[0] == 200


async def test_a_model_with_a_new_task_goes_to_a_canary_then_to_all_and_back(replica, tmp_path):
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    model, path = write_model(replica, "wider", TaskSpec("doors", 2000))
    await read_directive(replica, "north-1")
    await run_command(replica, "tag", "north-1", "depot=north", "route=7")
    await run_command(replica, "enroll", "north-2", "--tag", "depot=north")

    result = await run_command(replica, "publish", path, "--canary", "depot=north")
    assert (result["version"], result["variant"], result["tagged_box_count"]) == (2, 1, 2)
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    pointer = (await read_directive(replica, "north-1")).model
    assert (pointer.assigned_variant, pointer.variants[0].canary) == (1, True)
    assert (await read_directive(replica, "south-1")).model.variants == ()
    route = f"/v1/models/{result['digest']}"
    assert (await replica.send_request("GET", route, "south-1", "box"))[0] == 404
    manifest = await commit_updates(replica, create_three_updates(replica.model))
    assert manifest.variants[0].model_digest == result["digest"]

    assert (await run_command(replica, "promote"))["version"] == 4
    assert await replica.send_request("GET", route, "south-1", "box") == (200, path.read_bytes())
    manifest = await commit_updates(replica, create_three_updates(model))
    assert (manifest.version, manifest.variants, len(manifest.task_weights)) == (5, (), 3)
    assert len((await read_directive(replica, "south-1")).guidance.weights) == 3
    with pytest.raises(OperationError, match="has no canary"):
        await run_command(replica, "promote")

    await asyncio.to_thread(replica.operator.roll_back, 1)
    manifest = await commit_updates(replica, create_three_updates(replica.model))
    assert (manifest.version, len(manifest.task_weights)) == (7, 2)
    _, other_path = write_model(replica, "other", TaskSpec("seats", 2))
    with pytest.raises(OperationError, match="task 2 conflicts"):
        await run_command(replica, "publish", other_path, "--force")

    await restore_replica(replica, tmp_path / "backup.zip", 1000)
    assert (await read_directive(replica, "north-1")).model.assigned_variant is None
    # Without the records of the rollback, the backup's canary returns to its tag.
    shutil.rmtree(replica.layout.operator_config_file.with_name("instances"))
    await restore_replica(replica, tmp_path / "backup.zip", 2000)
    assert (await read_directive(replica, "north-1")).model.assigned_variant == 1


async def test_publish_takes_plain_tensors_and_refuses_a_model_that_cannot_serve(replica, tmp_path):
    _, path = write_model(replica, "model")
    tensors = safetensors.numpy.load(path.read_bytes())
    name = min(tensors)
    for content, message in [
        (b"text", "no safetensors header"),
        (path.read_bytes()[:-1], "truncated"),
        (safetensors.numpy.save(tensors | {name: tensors[name] * np.nan}), "not finite"),
        (safetensors.numpy.save(tensors | {name: tensors[name][:1]}), name),
    ]:
        (tmp_path / "bad").write_bytes(content)
        with pytest.raises((InputError, OperationError), match=message):
            await run_command(replica, "publish", tmp_path / "bad")
    with pytest.raises(InputError, match="KEY=VALUE"):
        await run_command(replica, "publish", path, "--canary", "north")
    (tmp_path / "plain").write_bytes(safetensors.numpy.save(tensors))
    assert (await run_command(replica, "publish", tmp_path / "plain"))["version"] == 2
    assert await asyncio.to_thread(replica.operator.download_model, 2) == path.read_bytes()


async def test_new_gate_data_applies_to_the_next_round_and_outlives_a_restart(replica, tmp_path):
    random, spec = np.random.default_rng(0), replica.model.spec
    inputs = random.integers(256, size=(40, *spec.input_shape), dtype=np.uint8)
    data = LabelledData(inputs, (np.arange(40) % 4,))
    write_dataset(tmp_path / "gate.npz", replace(spec, tasks=spec.tasks[:1]), data)
    write_dataset(tmp_path / "other.npz", replace(spec, tasks=(TaskSpec("seats", 4),)), data)
    with pytest.raises(OperationError, match="no label for any"):
        await run_command(replica, "gate-data", tmp_path / "other.npz")
    assert not list(replica.config.data_dir.glob("blobs/*.dataset"))

    result = await run_command(replica, "gate-data", tmp_path / "gate.npz")
    await replica.stop()
    await replica.start()

    assert result["label_counts"] == {"crowding": 40, "hazards": 0}
    manifest = await commit_updates(replica, {"box-a": create_random_update(replica.model, 0)})
    assert list(manifest.gate_accuracies) == ["crowding"]
    publication = await asyncio.to_thread(
        publishing.publish_model, replica.operator, write_model(replica, "m")[1], force=True
    )
    assert publication.previous_gate_accuracies == pytest.approx(manifest.gate_accuracies)
    assert list(publication.gate_accuracies) == ["crowding"]


async def test_named_gate_data_suits_a_version_with_numbered_classes(replica, tmp_path):
    tasks = tuple(
        replace(task, class_names=tuple("abcd"[: task.class_count]))
        for task in replica.model.spec.tasks
    )
    model = replica.model.replace_tasks(tasks)
    weights = model.initialize_weights(7)
    (tmp_path / "named").write_bytes(model.serialize(weights))
    data = label_random_inputs(model, weights)
    reversed_tasks = tuple(replace(task, class_names=task.class_names[::-1]) for task in tasks)
    labels = tuple(
        task.class_count - 1 - item for task, item in zip(tasks, data.labels, strict=True)
    )
    spec = replace(model.spec, tasks=reversed_tasks)
    write_dataset(tmp_path / "gate.npz", spec, LabelledData(data.inputs, labels))
    update = {"box-a": create_random_update(model, 0, deviation=1e-9)}

    await run_command(replica, "publish", tmp_path / "named", "--canary", "depot=north")
    await run_command(replica, "gate-data", tmp_path / "gate.npz")
    numbered_accuracies = (await commit_updates(replica, update)).gate_accuracies
    promotion = await run_command(replica, "promote")
    await run_command(replica, "rollback", 1)

    assert promotion["gate_accuracies"] == {"crowding": 1, "hazards": 1}
    assert promotion["previous_gate_accuracies"] == pytest.approx(numbered_accuracies)
    assert (await commit_updates(replica, update)).gate_accuracies == numbered_accuracies


async def test_publish_compares_on_the_present_data_and_a_bad_model_needs_force(replica, tmp_path):
    model, path = write_model(replica, "good")
    weights = model.initialize_weights(7)
    first = model.deserialize(replica.config.initial_model_file.read_bytes())
    write_dataset(tmp_path / "old.npz", model.spec, label_random_inputs(model, first))
    write_dataset(tmp_path / "new.npz", model.spec, label_random_inputs(model, weights))
    await run_command(replica, "gate-data", tmp_path / "old.npz")
    await commit_updates(replica, {"box-a": create_random_update(model, 0, deviation=1e-9)})

    for options in ([], ["--canary", "depot=north"]):
        with pytest.raises(OperationError, match=r"near chance.*worse than.*--force"):
            await run_command(replica, "publish", path, *options)
    await run_command(replica, "publish", path, "--canary", "depot=north", "--force")
    with pytest.raises(OperationError, match="worse than"):
        await run_command(replica, "promote")
    await run_command(replica, "gate-data", tmp_path / "new.npz")
    publication = await run_command(replica, "publish", path)

    assert (publication["version"], publication["gate_accuracies"]["crowding"]) == (4, 1)
    assert publication["previous_gate_accuracies"]["crowding"] < 0.7

    async def has_offered_error_rates():
        return (await read_directive(replica, "box-a")).model.error_rates == (0, 0)

    await wait_until_async(has_offered_error_rates)


@pytest.mark.parametrize("commit_count", [0, 1])
async def test_boxes_get_the_error_rates_of_new_gate_data_with_no_commit(
    replica, tmp_path, commit_count
):
    model = replica.model
    data = label_random_inputs(
        model, model.deserialize(replica.config.initial_model_file.read_bytes())
    )
    write_dataset(tmp_path / "gate.npz", model.spec, data)
    for _ in range(commit_count):
        await commit_updates(replica, {"box-a": create_random_update(model, 0, deviation=1e-9)})

    async def read_error_rates():
        return (await read_directive(replica, "box-a")).model.error_rates

    async def has_new_error_rates():
        return await read_error_rates() == (0, 0)

    await wait_until_async(read_error_rates)
    assert not await has_new_error_rates()
    await run_command(replica, "gate-data", tmp_path / "gate.npz")
    await wait_until_async(has_new_error_rates)


async def test_a_manifest_has_the_task_weights_of_its_counted_updates_only(replica):
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    quiet = replace_record(create_random_update(replica.model, 0), task_weights=(0.9, 0.1))
    drifted = replace_record(create_novel_update(replica.model), task_weights=(0.25, 0.75))
    manifest = await commit_updates(replica, {"a": quiet, "b": quiet, "drifted": drifted})
    assert [item.box_id for item in manifest.updates] == ["drifted"]
    assert manifest.task_weights == {"crowding": 0.25, "hazards": 0.75}


async def test_skipped_rounds_end_when_a_variant_s_last_contributor_gets_its_own(replica):
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    payload = create_novel_update(replica.model)
    for box_id in "abc":
        await read_directive(replica, box_id)
    await commit_updates(replica, dict.fromkeys("abc", payload))
    payload = replace_record(payload, variant=1, drift_scores=())
    manifests = [await commit_updates(replica, {"a": payload}) for _ in range(4)]
    assert [[item.variant for item in manifest.updates] for manifest in manifests] == [
        [],
        [],
        [],
        [2],
    ]


@pytest.mark.parametrize(
    ("uploader_ids", "expected_variants"),
    [
        (["bc", "ac", "ab", "abc"], [1, 1, 1]),
        (["bc", "bc", "bc", "abc"], [1, 1, 1]),
        (["", "", "bc", "abc"], [1, 1, 1]),
        (["bc", "bc", "abc", "bc", "ac", "ab", "abc"], [1, 1, 1]),
        (["a", "", "a", "", "a", "a"], [2]),
    ],
    ids=[
        "rolling_restart",
        "long_absence",
        "idle_rounds",
        "rejections_before_a_step",
        "sparse_last_box",
    ],
)
async def test_a_variant_forks_only_at_a_box_s_fourth_update_with_no_step(
    replica, uploader_ids, expected_variants
):
    await asyncio.to_thread(replica.operator.set_small_steps, False)
    payload = create_novel_update(replica.model)
    for box_id in "abc":
        await read_directive(replica, box_id)
    await commit_updates(replica, dict.fromkeys("abc", payload))
    payload = replace_record(payload, variant=1, drift_scores=())
    *earlier, last = [
        await commit_updates(replica, dict.fromkeys(box_ids, payload)) for box_ids in uploader_ids
    ]
    variants = [item for manifest in earlier for item in manifest.variants]
    assert {item.variant for item in variants} == {1}
    assert [item.variant for item in last.updates] == expected_variants


async def test_a_publish_that_outlasts_rounds_measures_its_model_once(replica, monkeypatch):
    def compare_slowly(*arguments):
        calls.append(asyncio.run_coroutine_threadsafe(close_rounds(), loop).result())
        return compare_model(*arguments)

    async def close_rounds():
        for round_number in (1, 2):
            await replica.send_upload(replica.create_upload("box-a", round_number, round_number))
            await replica.end_round(round_number)

    calls, loop, compare_model = [], asyncio.get_running_loop(), ModelAggregator.compare_model
    monkeypatch.setattr(ModelAggregator, "compare_model", compare_slowly)
    await run_command(replica, "resume")
    assert (await run_command(replica, "publish", write_model(replica, "m")[1]))["version"] == 4
    assert len(calls) == 1


async def test_manifests_are_packed_and_expire_only_if_clock_and_count_agree(replica, monkeypatch):
    async def list_rounds(*options):
        return [item["round"] for item in await run_command(replica, "versions", *options)]

    async def restart_and_roll_back(retention_rounds):
        await replica.stop()
        days = retention_rounds * replica.config.fleet.round_period_s / 86_400
        replica.config = replace(replica.config, manifest_retention_days=days)
        await replica.start()
        await asyncio.to_thread(replica.operator.roll_back, 1)

    monkeypatch.setattr(history, "PACKED_MANIFEST_COUNT", 2)
    await commit_updates(replica, {"box-a": create_random_update(replica.model, 0)})
    for _ in range(4):
        await asyncio.to_thread(replica.operator.roll_back, 1)
    await restart_and_roll_back(retention_rounds=5)  # by the clock, no time has passed
    assert list(replica.config.data_dir.glob("blobs/*.history"))
    assert await list_rounds() == list(range(1, 12))
    assert await list_rounds("--after-round", 2, "--limit", 3) == [3, 4, 5]
    assert await list_rounds("--limit", 3) == [9, 10, 11]
    since = (await asyncio.to_thread(replica.operator.list_manifests))[3].decided_at
    assert await list_rounds("--since", since, "--limit", 2) == [4, 5]
    assert (await asyncio.to_thread(replica.operator.explain_box, "box-a", 1)).counted

    monkeypatch.setattr("mirabel.coordinator.node.time.time", lambda: 4e9)
    await restart_and_roll_back(retention_rounds=5)
    assert await list_rounds() == list(range(1, 14))  # the rounds took seconds

    monkeypatch.setattr("mirabel.coordinator.protocol.head.HeadView.get_age_s", lambda _: 1e6)
    await restart_and_roll_back(retention_rounds=5)
    assert await list_rounds() == list(range(7, 16))


async def test_rollback_gives_boxes_the_error_rates_of_the_current_gate_data(replica, tmp_path):
    model = replica.model
    data = label_random_inputs(
        model, model.deserialize(replica.config.initial_model_file.read_bytes())
    )
    write_dataset(tmp_path / "gate.npz", model.spec, data)
    write_dataset(tmp_path / "old.npz", model.spec, LabelledData(data.inputs[::-1], data.labels))
    await run_command(replica, "gate-data", tmp_path / "old.npz")
    for seed in (0, 1):
        await commit_updates(replica, {"box-a": create_random_update(model, seed, deviation=1e-7)})

    async def has_new_error_rates(version):
        pointer = (await read_directive(replica, "box-a")).model
        return (pointer.version, pointer.error_rates) == (version, (0, 0))

    await run_command(replica, "gate-data", tmp_path / "gate.npz")
    await wait_until_async(functools.partial(has_new_error_rates, 3))
    await run_command(replica, "rollback", 2)
    await wait_until_async(functools.partial(has_new_error_rates, 4))
    manifest = (await asyncio.to_thread(replica.operator.list_manifests, 0))[-1]
    assert (manifest.version, manifest.gate_accuracies) == (4, None)


async def test_gate_data_takes_effect_although_each_transfer_outlasts_a_round(
    replica, tmp_path, monkeypatch
):
    model = replica.model
    data = label_random_inputs(
        model, model.deserialize(replica.config.initial_model_file.read_bytes())
    )
    write_dataset(tmp_path / "gate.npz", model.spec, data)
    replicate_blobs, dataset_keys = Archive.replicate_blobs, []

    async def replicate_slowly(archive, contents, *deltas):
        await replicate_blobs(archive, contents, *deltas)
        if keys := [key for key in contents if key.kind == "dataset"]:
            dataset_keys.extend(keys)
            await replica.end_round(min(key.round for key in contents))

    async def has_new_error_rates():
        return (await read_directive(replica, "box-a")).model.error_rates == (0, 0)

    monkeypatch.setattr(Archive, "replicate_blobs", replicate_slowly)
    await asyncio.to_thread(replica.operator.resume_fleet)
    await run_command(replica, "gate-data", tmp_path / "gate.npz")
    assert len(dataset_keys) == 2
    await wait_until_async(has_new_error_rates)


async def test_rollback_takes_effect_although_each_transfer_outlasts_a_round(replica, monkeypatch):
    await commit_updates(replica, {"box-a": create_random_update(replica.model, 0)})
    replicate_blobs, round_numbers = Archive.replicate_blobs, iter(range(2, 100))

    async def replicate_slowly(archive, contents, *deltas):
        await replicate_blobs(archive, contents, *deltas)
        if any(key.kind == "model" for key in contents):
            await replica.end_round(next(round_numbers))

    monkeypatch.setattr(Archive, "replicate_blobs", replicate_slowly)
    await asyncio.to_thread(replica.operator.resume_fleet)
    await run_command(replica, "rollback", 1)
    assert (await read_directive(replica, "box-a")).model.version == 3


async def test_the_pointer_names_the_last_version_in_which_a_command_replaced_the_models(
    replica, tmp_path
):
    async def read_versions():
        pointer = (await read_directive(replica, "quiet")).model
        return pointer.version, pointer.command_version

    _, path = write_model(replica, "new.safetensors")
    assert await read_versions() == (1, 0)
    await run_command(replica, "publish", path)
    await commit_updates(replica, create_three_updates(replica.model))
    await run_command(replica, "publish", path, "--canary", "depot=north")
    assert await read_versions() == (4, 2)
    await run_command(replica, "promote")
    assert await read_versions() == (5, 5)
    await asyncio.to_thread(replica.operator.roll_back, 1)
    assert await read_versions() == (6, 6)
    assert (await replica.create_client("quiet").read_version(3)).command_version == 2
    await asyncio.to_thread(write_backup, replica.operator, tmp_path / "backup.zip")
    version = await restore_replica(replica, tmp_path / "backup.zip")
    assert await read_versions() == (version, version)


async def test_gate_data_lists_the_labels_of_a_task_that_the_next_model_adds(replica, tmp_path):
    model, _ = write_model(replica, "next", TaskSpec("ramp", 2))
    data = label_random_inputs(model, model.initialize_weights(7))
    write_dataset(path := tmp_path / "gate.npz", model.spec, data)
    result = await run_command(replica, "gate-data", path)
    assert result["label_counts"].get("ramp") == len(data)
