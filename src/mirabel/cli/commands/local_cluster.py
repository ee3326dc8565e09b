"""Commands that run a cluster on this machine."""

import contextlib
import os
import signal
import time
from pathlib import Path
from typing import Annotated, Any

import typer

from mirabel.cli import options
from mirabel.cluster import control
from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError, OperationError

application = typer.Typer()

_PANEL = "Run a local cluster"
_READY_TIMEOUT_S = 5.0
ClusterDirectoryOption = Annotated[
    Path, typer.Option("--data-dir", help="Holds the cluster's configuration, state and logs.")
]


@application.command("up", rich_help_panel=_PANEL)
def run_cluster(
    context: typer.Context,
    data_dir: ClusterDirectoryOption,
    boxes: Annotated[int, typer.Option(min=0, max=6000)] = 4,
    coordinators: Annotated[
        int | None, typer.Option(help="1, 3 or 5. Default: 3, or 1 if etcd is not installed.")
    ] = None,
    round_period: options.RoundPeriodOption = 120.0,
    deadline_ms: options.DeadlineOption = 150.0,
    dataset: options.DatasetOption = None,
    tasks: options.TaskOption = None,
    image_size: options.ImageSizeOption = None,
    fourth_channel: options.FourthChannelOption = None,
    validation: options.ValidationOption = None,
    model: options.ModelOption = None,
    weights: options.WeightsOption = None,
    precision: options.PrecisionOption = None,
    training_steps: options.TrainingStepsOption = None,
    force: options.ForceModelOption = False,
    policy: options.FleetPolicyOption = "dpp",
    device: options.DeviceOption = "metered",
    cores_per_box: options.CoresPerBoxOption = None,
    seed: options.ModelSeedOption = 1,
    tls: Annotated[bool, typer.Option("--tls", help="Use TLS although on loopback.")] = False,
    grpc: Annotated[bool, typer.Option("--grpc", help="Boxes also answer gRPC.")] = False,
) -> None:
    """Run a cluster until SIGINT or SIGTERM. It resumes if the directory already holds one."""
    import dataclasses

    from mirabel.box.config import DeviceSettings
    from mirabel.box.serving.settings import ServerSettings
    from mirabel.cli.fleet_setup import FleetOptions, migrate_small_steps, plan_fleet
    from mirabel.cli.model_setup import parse_dataset_options
    from mirabel.cluster.cores import assign_cores
    from mirabel.cluster.local import LocalCluster, plan_local_coordinator, reserve_stored_ports
    from mirabel.cluster.plan import LOCAL_RECORD_ROOT
    from mirabel.cluster.ports import PortReservation
    from mirabel.common.extras import require_extra
    from mirabel.common.processes import raise_open_file_limit
    from mirabel.common.progress import print_step
    from mirabel.learning.fitting.initial_model import ModelSources

    if grpc:
        require_extra("grpc", "--grpc")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    raise_open_file_limit()
    layout = FleetLayout(data_dir)
    with (
        contextlib.suppress(KeyboardInterrupt),
        PortReservation() as ports,
        contextlib.ExitStack() as stack,
    ):
        plan = None
        if layout.operator_config_file.exists():
            _check_resume_options(context, layout)
            reserve_stored_ports(layout, ports)
            if grpc:
                _enable_grpc(layout)
        else:
            assign_cores(os.sched_getaffinity(0), boxes, cores_per_box)  # fails before training
            fleet_options = FleetOptions(
                sources=ModelSources(
                    dataset=dataset,
                    dataset_options=parse_dataset_options(tasks, image_size, fourth_channel),
                    validation=validation,
                    weights_file=weights,
                    precision=precision,
                    training_step_count=training_steps,
                    force=force,
                    factory=model,
                    seed=seed,
                ),
                policy=policy,
                round_period_s=round_period,
                deadline_ms=deadline_ms,
                device=DeviceSettings(kind=device),
            )
            coordinator_count = _choose_coordinator_count(coordinators)
            planning = plan_fleet(
                fleet_options,
                [plan_local_coordinator(ports) for _ in range(coordinator_count)],
                [ports.reserve_port() for _ in range(boxes)],
                print_step,
            )
            plan = dataclasses.replace(
                stack.enter_context(planning), tls=tls, record_root=LOCAL_RECORD_ROOT
            )
            server = ServerSettings(grpc=grpc)
            box_plans = tuple(dataclasses.replace(box, server=server) for box in plan.boxes)
            plan = dataclasses.replace(plan, boxes=box_plans)
        print_step("Starting the cluster")
        cluster = stack.enter_context(LocalCluster(data_dir, plan, cores_per_box=cores_per_box))
        nodes = cluster.read_nodes()
        if plan is None:
            migrate_small_steps(cluster.create_operator_client(), layout, print_step)
        print(f"Ready. Every node is listed in {layout.nodes_file}. Ctrl-C stops the cluster.")
        for node in nodes.coordinators + nodes.boxes[:4]:
            print(f"  {node.id:15} {node.url}", flush=True)
        cluster.wait()


def _enable_grpc(layout: FleetLayout) -> None:
    """Set `server.grpc` in the file of each box of a stopped cluster."""
    import tomllib

    import tomli_w

    from mirabel.common.files import write_atomically

    for path in layout.list_config_files("box"):
        document = tomllib.loads(path.read_text("utf-8-sig"))
        if not document.setdefault("server", {}).get("grpc"):
            document["server"]["grpc"] = True
            write_atomically(path, tomli_w.dumps(document).encode())


def _choose_coordinator_count(requested_count: int | None) -> int:
    from mirabel.cluster.local import check_local_coordinator_count
    from mirabel.cluster.provisioning import is_etcd_installed

    if requested_count is not None:
        check_local_coordinator_count(requested_count)
        return requested_count
    if is_etcd_installed():
        return 3
    print("etcd is not on PATH, so the cluster has one coordinator, on SQLite.")
    return 1


def _check_resume_options(context: typer.Context, layout: FleetLayout) -> None:
    """Refuse an explicit option that contradicts the stored cluster, rather than ignore it."""
    from mirabel.box.config import BoxConfig
    from mirabel.cluster.local import check_local_coordinator_count
    from mirabel.common.toml_files import read_toml
    from mirabel.coordinator.config import CoordinatorConfig
    from mirabel.learning.policy.policies import get_policy, split_policy

    config = read_toml(layout.get_config_file("coordinator-0"), CoordinatorConfig)
    box_files = layout.list_config_files("box")
    check_local_coordinator_count(len(config.replicas))
    stored_values: dict[str, Any] = {
        "boxes": len(box_files),
        "coordinators": len(config.replicas),
        "round_period": config.fleet.round_period_s,
        "deadline_ms": config.fleet.deadline_ms,
        "model": config.fleet.model.factory,
        "policy": config.fleet.policy,
        "tls": config.tls is not None,
    }
    if box_files:
        stored_values["device"] = read_toml(box_files[0], BoxConfig).device.kind
    for name, value in context.params.items():
        source = context.get_parameter_source(name)
        if (
            name in ("data_dir", "cores_per_box", "grpc")
            or source is None
            or source.name == "DEFAULT"
        ):
            continue
        option = "--task" if name == "tasks" else f"--{name.replace('_', '-')}"
        if name not in stored_values:
            print(f"Resuming with the stored models and data; {option} applies to a new cluster.")
        elif name == "policy":
            policy_name, overrides = split_policy(value)
            stored = config.fleet.policy, config.fleet.policy_overrides
            if get_policy(policy_name, stored[1] | overrides) != get_policy(*stored):
                raise InputError(_describe_conflict(option, value, stored, layout))
        elif value != stored_values[name]:
            raise InputError(_describe_conflict(option, value, stored_values[name], layout))


def _describe_conflict(option: str, value: object, stored: object, layout: FleetLayout) -> str:
    return (
        f"{option} is {value}, but the cluster in {layout.directory} has {stored}; "
        "omit the option or choose another directory"
    )


@application.command("restart", rich_help_panel=_PANEL)
def restart_node(
    node_id: Annotated[str, typer.Argument(help="For example, box-0002 or coordinator-1.")],
    data_dir: ClusterDirectoryOption,
) -> None:
    """Start a killed node of a running cluster again, at the same address."""
    from mirabel.cluster.readiness import check_node_ready

    layout = FleetLayout(data_dir)
    layout.read_nodes().get_node(node_id)
    control.request_restart(data_dir, node_id)
    deadline = time.monotonic() + _READY_TIMEOUT_S
    while (node := layout.read_nodes().get_node(node_id)).pids:
        if check_node_ready(layout, node):
            print(f"{node_id} is ready at {node.url}")
            return
        if time.monotonic() > deadline:
            print(f"{node_id} is running, and waits for the coordinators; see `mirabel status`")
            return
        time.sleep(0.1)
    raise OperationError(f"{node_id} exited; see {layout.get_log_file(node_id)}")
