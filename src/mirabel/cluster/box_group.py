"""Run several boxes of a deployed fleet on one machine, as a test bench does."""

import os
import signal

from mirabel.box.config import BoxConfig
from mirabel.box.supervisor import run_box
from mirabel.cluster.forking import NodeForker
from mirabel.common.errors import OperationError
from mirabel.common.logs import configure_logging

_SIGNALS = {signal.SIGINT, signal.SIGTERM, signal.SIGCHLD}


def run_logged_box(config: BoxConfig) -> None:
    configure_logging(config.id, config.log_level)
    run_box(config)


def run_box_group(configs: list[BoxConfig]) -> None:
    """Fork one box for each of `configs`, and return when all have exited."""
    forker = NodeForker(configs[0].fleet)
    signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
    running = {forker.fork_node(config, _run_child): config.id for config in configs}
    failed_ids = []
    while running:
        if signal.sigwait(_SIGNALS) != signal.SIGCHLD:
            for pid in running:
                os.kill(pid, signal.SIGTERM)
        while running and (exited := os.waitpid(-1, os.WNOHANG))[0]:
            box_id = running.pop(exited[0])
            if exited[1] != 0:
                failed_ids.append(box_id)
    if failed_ids:
        raise OperationError(f"{len(failed_ids)} boxes failed, the first being {failed_ids[0]}")


def _run_child(config: BoxConfig) -> None:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
    run_logged_box(config)
