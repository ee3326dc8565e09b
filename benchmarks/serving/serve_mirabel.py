"""serve_mirabel.py PORT: a box's server alone, with default settings. DEVICE is its kind.

It serves the reference perceptron, or ResNet-18 at SIZE pixels if that is set.
"""

import functools
import os
import sys
from pathlib import Path

import resnet_workload
import workload

from mirabel.box.config import BoxConfig, DeviceSettings
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.server import create_listener, run_server
from mirabel.box.serving.settings import ServerSettings
from mirabel.box.shared_state import SharedState
from mirabel.wire.fleet import FleetSettings


@functools.cache
def load_workload():
    if "SIZE" in os.environ:
        return resnet_workload.load_resnet(int(os.environ["SIZE"]))
    return workload.MODEL, workload.WEIGHTS


def serve_model(port, directory, device_kind, server_settings=None, **serving_settings):
    model, weights = load_workload()
    config = BoxConfig(
        id="box",
        data_dir=directory,
        port=port,
        coordinator_urls=("unused",),
        credential_file=Path("unused"),
        device=DeviceSettings(device_kind),
        server=server_settings or ServerSettings(),
        fleet=FleetSettings(
            fleet_id="benchmark",
            model=model.spec,
            policy_overrides={"serving": serving_settings},
        ),
    )
    model_file = directory / f"{port}.safetensors"
    model_file.write_bytes(model.serialize(weights))
    shared_state = SharedState(model)
    shared_state.announce_model(workload.VERSION, model_file)
    run_server(config, model, shared_state, BoxHooks(), create_listener(config))


if __name__ == "__main__":
    serve_model(int(sys.argv[1]), Path(), os.environ.get("DEVICE", "native"))
