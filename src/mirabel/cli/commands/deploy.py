"""Commands that create a fleet and run its nodes on separate machines."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import urlsplit

import typer

from mirabel.cli import options
from mirabel.common.errors import InputError

if TYPE_CHECKING:
    from mirabel.cluster.plan import CoordinatorPlan, GatewayPlan

application = typer.Typer()

_PANEL = "Deploy on separate machines"
_DEFAULT_COORDINATOR_PORT = 8400


@application.command("init", rich_help_panel=_PANEL)
def initialize_fleet(
    output_dir: Annotated[
        Path, typer.Option("--output-dir", "--data-dir", help="Where to write the fleet's files.")
    ],
    addresses: Annotated[
        list[str],
        typer.Option(
            "--coordinator",
            metavar="HOST[:PORT]",
            help="Give it 1, 3 or 5 times. PORT defaults to 8400; etcd uses the next two ports.",
        ),
    ],
    gateway_addresses: Annotated[
        list[str] | None,
        typer.Option(
            "--gateway",
            metavar="HOST[:PORT]",
            help="A gateway on a machine of its own. With any, boxes connect only to these.",
        ),
    ] = None,
    public_addresses: Annotated[
        list[str] | None,
        typer.Option(
            "--public-name",
            metavar="HOST[:PORT]",
            help="A TCP load balancer in front of the gateways or replicas. Every certificate "
            "names it, and boxes connect only to it. Repeatable.",
        ),
    ] = None,
    boxes: Annotated[
        int, typer.Option(min=0, max=100_000, help="`enroll` and `join` add more.")
    ] = 0,
    boxes_per_machine: Annotated[
        int, typer.Option(min=1, max=6000, help="Gives this many boxes in a row distinct ports.")
    ] = 1,
    node_data_dir: Annotated[
        Path, typer.Option(help="On each machine, the parent of the nodes' data directories.")
    ] = Path("/var/lib/mirabel"),
    second_record_dir: options.SecondRecordOption = None,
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
    device: options.DeviceOption = "native",
    seed: options.ModelSeedOption = 1,
    frozen: Annotated[
        bool, typer.Option("--frozen", help="Commit no round until `mirabel resume`.")
    ] = False,
) -> None:
    """Create a fleet: keys, certificates, version 1 and one directory for each node."""
    import dataclasses

    from mirabel.box.config import DeviceSettings
    from mirabel.cli.fleet_setup import FleetOptions, plan_fleet
    from mirabel.cli.model_setup import parse_dataset_options
    from mirabel.cluster.enrollment import check_record_directory
    from mirabel.cluster.plan import DEFAULT_BOX_PORT
    from mirabel.cluster.provisioning import (
        check_coordinator_count,
        check_unprovisioned,
        provision_fleet,
    )
    from mirabel.common.progress import print_step
    from mirabel.learning.fitting.initial_model import ModelSources

    check_coordinator_count(len(addresses))
    check_unprovisioned(output_dir)
    if second_record_dir:
        check_record_directory(second_record_dir, node_data_dir)
    coordinators = _plan_coordinators(addresses)
    gateways = tuple(_plan_gateway(item, "--gateway") for item in gateway_addresses or ())
    balancers = tuple(
        _parse_address(item.removeprefix("https://").rstrip("/"), "--public-name")
        for item in public_addresses or ()
    )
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
    box_ports = [DEFAULT_BOX_PORT + index % boxes_per_machine for index in range(boxes)]
    with plan_fleet(fleet_options, coordinators, box_ports, options.print_line) as plan:
        plan = dataclasses.replace(
            plan,
            gateways=gateways,
            public_addresses=balancers,
            tls=True,
            start_frozen=frozen,
            data_root=node_data_dir.absolute(),
            record_root=second_record_dir and second_record_dir.absolute(),
        )
        print_step("Writing keys and configuration files")
        provision_fleet(output_dir, plan)
    print(f"Copy each directory in {output_dir / 'nodes'} to its machine, and run there:")
    print("  mirabel coordinator config.toml")
    if gateways:
        print("  mirabel gateway config.toml")
    print("  mirabel box config.toml")
    print(f"Once every coordinator runs, run here: mirabel bootstrap --data-dir {output_dir}")
    print(f"Keep {output_dir / 'operator'} private: it controls the fleet.")


def _plan_coordinators(addresses: list[str]) -> list["CoordinatorPlan"]:
    from mirabel.cluster.plan import CoordinatorPlan

    plans: list[CoordinatorPlan] = []
    for address in addresses:
        host, port = _parse_address(address, "--coordinator")
        if any(plan.host == host and abs(plan.port - port) < 3 for plan in plans):
            raise InputError(f"--coordinator {address}: ports on one host must be 3 or more apart")
        plans.append(
            CoordinatorPlan(
                host=host, port=port, etcd_client_port=port + 1, etcd_peer_port=port + 2
            )
        )
    return plans


def _plan_gateway(address: str, parameter_name: str) -> "GatewayPlan":
    from mirabel.cluster.plan import GatewayPlan

    host, port = _parse_address(address, parameter_name)
    return GatewayPlan(host=host, port=port)


def _parse_address(address: str, parameter_name: str) -> tuple[str, int]:
    try:
        parts = urlsplit(f"//{address}")
        port = _DEFAULT_COORDINATOR_PORT if parts.port is None else parts.port
        # HTTP clients differ in whether a certificate must repeat an absolute name's final dot.
        host = (parts.hostname or "").removesuffix(".")
        if host and parts.netloc == address and 0 < port <= 65_533:
            return host, port
    except ValueError:
        pass
    raise InputError(f"{parameter_name} {address!r}: expected HOST or HOST:PORT")


@application.command("coordinator", rich_help_panel=_PANEL)
def run_coordinator_node(
    config_file: Annotated[Path, typer.Argument(help="The replica's config.toml.")],
    bootstrap: Annotated[
        bool, typer.Option("--bootstrap", help="Start a new fleet. Later starts ignore it.")
    ] = False,
) -> None:
    """Run one coordinator replica, with its etcd member, until SIGINT or SIGTERM."""
    from mirabel.common.logs import configure_logging
    from mirabel.common.toml_files import read_toml
    from mirabel.coordinator.config import CoordinatorConfig
    from mirabel.coordinator.consensus.bootstrap import bootstrap_once
    from mirabel.coordinator.main import run_coordinator

    config = read_toml(config_file, CoordinatorConfig)
    configure_logging(config.id, config.log_level)
    if bootstrap:
        bootstrap_once(config, config_file.parent)
    run_coordinator(config)


@application.command("add-gateway", rich_help_panel=_PANEL)
def add_gateway_node(
    address: Annotated[str, typer.Argument(metavar="HOST[:PORT]", help="PORT defaults to 8400.")],
    data_dir: Annotated[Path, typer.Option(help="The fleet's directory, from `mirabel init`.")],
) -> None:
    """Write the directory of a new gateway. `revoke` withdraws it."""
    from mirabel.cluster.gateways import add_gateway
    from mirabel.cluster.layout import FleetLayout
    from mirabel.common.toml_files import read_toml
    from mirabel.gateway.config import GatewayConfig

    config_file = add_gateway(FleetLayout(data_dir), _plan_gateway(address, "the address"))
    print(f"Copy {config_file.parent} to its machine, and run there: mirabel gateway config.toml")
    print(
        f"Add {read_toml(config_file, GatewayConfig).url} to coordinator_urls in "
        "operator/box-template.toml, and on the boxes that should use it."
    )


@application.command("gateway", rich_help_panel=_PANEL)
def run_gateway_node(
    config_file: Annotated[Path, typer.Argument(help="The gateway's config.toml.")],
) -> None:
    """Run a gateway on a machine of its own, until SIGINT or SIGTERM."""
    from mirabel.common.logs import configure_logging
    from mirabel.common.toml_files import read_toml
    from mirabel.gateway.config import GatewayConfig
    from mirabel.gateway.main import run_gateway

    config = read_toml(config_file, GatewayConfig)
    configure_logging(config.id, config.log_level)
    run_gateway(config)


@application.command("box", rich_help_panel=_PANEL)
def run_box_nodes(
    config_files: Annotated[
        list[Path], typer.Argument(help="The box's config.toml. Several files run several boxes.")
    ],
) -> None:
    """Run a box until SIGINT or SIGTERM."""
    from mirabel.box.config import BoxConfig
    from mirabel.cluster.box_group import run_box_group, run_logged_box
    from mirabel.common.processes import raise_open_file_limit
    from mirabel.common.toml_files import read_toml

    configs = [read_toml(path, BoxConfig) for path in config_files]
    raise_open_file_limit()
    if len(configs) == 1:
        run_logged_box(configs[0])
    else:
        run_box_group(configs)
