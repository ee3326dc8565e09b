"""The client of `mirabel.wire.publishing`."""

from collections.abc import Mapping
from pathlib import Path
from typing import Literal
from urllib.parse import urlencode

import msgspec

from mirabel.cluster.operator_client import REPLY_TIMEOUT_S, OperatorClient
from mirabel.common.errors import InputError, create_read_error
from mirabel.common.progress import print_step
from mirabel.learning.datasets.array_datasets import encode_dataset
from mirabel.learning.datasets.datasets import (
    DatasetOptions,
    align_labels,
    list_labelled_tasks,
    read_dataset,
)
from mirabel.learning.model.model_files import InvalidModelError, decode_tensors
from mirabel.learning.model.spec import ModelSpec, TaskKind
from mirabel.wire.operator import FleetState, parse_tags
from mirabel.wire.publishing import BODY_BYTES_MAX, GateData, Publication
from mirabel.wire.rollouts import parse_stages


def publish_model(
    client: OperatorClient,
    path: Path,
    canary_tag: str | None = None,
    force: bool = False,
    stages: str | None = None,
) -> Publication:
    if stages is not None:
        parse_stages(stages)
        if canary_tag is not None:
            raise InputError("--canary and --stages each choose the boxes; pass only one")
    try:
        _check_size(path, path.stat().st_size)
        content = path.read_bytes()
        decode_tensors(content)
    except OSError as error:
        raise create_read_error(error, f"{path}: {error.strerror}") from None
    except InvalidModelError as error:
        raise InputError(f"{path}: {error}") from None
    parse_tags([] if canary_tag is None else [canary_tag])
    print_step(f"Sending {len(content) / 1e6:.1f} MB, and measuring the model on the gate's data")
    query = f"force={str(force).lower()}"
    if canary_tag is not None:
        query += f"&{urlencode({'canary': canary_tag})}"
    if stages is not None:
        query += f"&{urlencode({'stages': stages})}"
    return client.publish_content(content, query)


def promote_canary(client: OperatorClient, force: bool = False) -> Publication:
    print_step("Measuring the canary on the gate's data")
    path = f"/v1/admin/promote?force={str(force).lower()}"
    reply = client.send_with_failover("POST", path, None, REPLY_TIMEOUT_S)
    publication = msgspec.json.decode(reply, type=Publication)
    client.record_state(publication.fleet)
    return publication


def change_rollout(client: OperatorClient, action: Literal["advance", "abort"]) -> FleetState:
    if action == "abort":
        return client.abort_rollout()
    reply = client.send_with_failover("POST", "/v1/admin/rollout/advance", None, REPLY_TIMEOUT_S)
    return client.record_state(msgspec.json.decode(reply, type=FleetState))


def replace_gate_data(
    client: OperatorClient, path: Path, task_kinds: Mapping[str, TaskKind] | None = None
) -> GateData:
    """`task_kinds` adds columns of a CSV file, for a model that is published later."""
    spec = msgspec.json.decode(client.send_with_failover("GET", "/v1/architecture"), type=ModelSpec)
    options = DatasetOptions(
        image_shape=spec.input_shape,
        fourth_channel=spec.get_fourth_channel() if spec.has_four_channels else None,
        task_kinds=task_kinds or {},
        known_tasks=spec.tasks,
        reads_only_known_tasks=True,
    )
    file_spec, data = read_dataset(path, options)
    tasks = list_labelled_tasks(file_spec, data)
    data = align_labels(tasks, file_spec.tasks, data)
    content = bytes(encode_dataset(msgspec.structs.replace(file_spec, tasks=tasks), data))
    _check_size(path, len(content))
    print_step(f"Sending {len(content) / 1e6:.1f} MB")
    # `fit` lists the tasks of the model that it extends, also those that it has no label for.
    is_extension = spec.task_names[0] in file_spec.task_names
    has_new_tasks = is_extension and any(task.name not in spec.task_names for task in tasks)
    route = f"/v1/admin/gate-data?new_tasks={str(has_new_tasks).lower()}"
    reply = client.send_with_failover("POST", route, content, REPLY_TIMEOUT_S)
    # The replicas count only the tasks that a version has had.
    counts = msgspec.json.decode(reply, type=GateData).label_counts
    for index, task in enumerate(tasks):
        counts.setdefault(task.name, len(data.get_labelled_rows(index)))
    return GateData(counts)


def _check_size(path: Path, byte_count: int) -> None:
    if byte_count > BODY_BYTES_MAX:
        raise InputError(f"{path} needs {byte_count:,} bytes; the limit is {BODY_BYTES_MAX:,}")
