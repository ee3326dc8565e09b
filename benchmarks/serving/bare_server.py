"""A box's server on the native device, with no agent, trainer or coordinator."""

import os
from pathlib import Path

import psutil

from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.serving.server import create_listener, run_server
from mirabel.box.shared_state import SharedState
from mirabel.common.processes import fork_process
from mirabel.wire.fleet import FleetSettings


def start_server(model, directory, core):
    """Fork a server on `core`, and return its process, its port and its shared state."""
    config = BoxConfig(
        id="box",
        data_dir=directory,
        port=0,
        coordinator_urls=("unused",),
        credential_file=Path("unused"),
        fleet=FleetSettings(fleet_id="benchmark", model=model.spec),
    )
    shared_state, listener = SharedState(model), create_listener(config)
    listener.listen()

    def serve_requests():
        os.sched_setaffinity(0, {core})
        run_server(config, model, shared_state, BoxHooks(), listener)

    return psutil.Process(fork_process(serve_requests)), listener.getsockname()[1], shared_state
