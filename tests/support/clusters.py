"""Small real clusters for tests."""

import contextlib
import os
import signal

from mirabel.box.config import DeviceSettings
from mirabel.cluster.local import LocalCluster, plan_local_coordinator
from mirabel.cluster.plan import BoxPlan, FleetPlan
from mirabel.cluster.ports import PortReservation
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.wire.fleet import FleetSettings

SMALL_SPEC = ModelSpec(
    tasks=(TaskSpec("crowding", 4), TaskSpec("hazards", 3)),
    factory="mirabel.learning.reference:create_small_backbone",
)


def create_plan(
    directory,
    ports,
    *,
    box_count=1,
    coordinator_count=1,
    round_period_s=4.0,
    spec=SMALL_SPEC,
    **plan_options,
):
    """Plan a fleet whose version 1 is untrained, so that it starts quickly."""
    model = load_model(spec)
    model_file = directory / "untrained.safetensors"
    model_file.write_bytes(model.serialize_version(model.initialize_weights(1)))
    plan_options.setdefault("shares_small_steps", box_count < 3)  # tests upload for a few boxes
    return FleetPlan(
        fleet=FleetSettings(fleet_id="test", model=spec, round_period_s=round_period_s),
        initial_model_file=model_file,
        validation_file=None,
        coordinators=tuple(plan_local_coordinator(ports) for _ in range(coordinator_count)),
        boxes=tuple(
            BoxPlan(port=ports.reserve_port(), device=DeviceSettings("metered"), seed=index)
            for index in range(box_count)
        ),
        **plan_options,
    )


@contextlib.contextmanager
def run_cluster(directory, **options):
    """Run a cluster in `directory`. `options` are those of `create_plan`."""
    with (
        PortReservation() as ports,
        LocalCluster(directory, create_plan(directory, ports, **options)) as cluster,
    ):
        yield cluster


def kill_node(cluster, node_id):
    for pid in cluster.read_nodes().get_node(node_id).pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
