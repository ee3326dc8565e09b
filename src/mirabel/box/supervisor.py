"""A box's parent process. It forks the server, the agent and the trainer, and then watches them.

This module imports all that the three children need, so that they share those pages.
"""

import contextlib
import gc
import logging
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from mirabel.box.agent.main import load_tls_context, run_agent
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.quota_pacer import QuotaPacer
from mirabel.box.serving.server import create_listener, run_server
from mirabel.box.shared_state import SharedState
from mirabel.box.storage.models import read_camera_names
from mirabel.box.storage.outbox import Outbox
from mirabel.box.training.channel import TrainerChannel
from mirabel.box.training.trainer import run_trainer
from mirabel.common.cores import restrict_cores_to_quota
from mirabel.common.errors import OperationError
from mirabel.common.files import open_data_directory
from mirabel.common.processes import fork_process
from mirabel.learning.model.model import Model, preload_model
from mirabel.learning.policy.policies import get_policy
from mirabel.security.credentials import read_credential

logger = logging.getLogger(__name__)

DATA_FORMAT_VERSION = 1
STOP_TIMEOUT_S = 4.0  # for the agent, and for the server beyond the deadline
TRAINER_EXIT_TIMEOUT_S = 0.2
# A child that keeps failing is restarted after a delay that doubles between these bounds.
RESTART_DELAY_MIN_S = 0.1
RESTART_DELAY_MAX_S = 10.0
# A server that misses this many probes in a row is restarted. Before its first answer it gets the
# larger count, since it may be building the model.
PROBE_INTERVAL_S = 2.5
PROBE_MISS_COUNT_MAX = 4
STARTUP_PROBE_MISS_COUNT_MAX = 48

_STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
_SIGNALS = _STOP_SIGNALS | {signal.SIGCHLD}

ProcessObserver = Callable[[int, int, int], None]


@dataclass(slots=True)
class _Child:
    name: str
    hooks: BoxHooks
    target: Callable[[], object]
    pid: int = 0  # 0 while it is not running
    start_time_s: float = 0.0  # of the latest start, or of the next one while it is not running
    restart_delay_s: float = 0.0

    def start(self) -> None:
        self.pid = fork_process(self._run_target)
        self.start_time_s = time.monotonic()

    def try_start(self) -> None:
        """A shortage of memory or of pids delays this child, and does not stop the others."""
        try:
            self.start()
        except OSError as error:
            logger.warning("child_start_failed", extra={"child": self.name, "error": str(error)})
            self.start_time_s = time.monotonic()
            self.schedule_restart()

    def reap(self) -> int | None:
        """Return the exit status if the process has just exited."""
        if not self.pid:
            return None
        pid, status = os.waitpid(self.pid, os.WNOHANG)
        if not pid:
            return None
        self.pid = 0
        return os.waitstatus_to_exitcode(status)

    def schedule_restart(self) -> None:
        now_s = time.monotonic()
        was_stable = now_s - self.start_time_s > RESTART_DELAY_MAX_S
        delay_s = 0.0 if was_stable else 2 * self.restart_delay_s
        self.restart_delay_s = min(max(delay_s, RESTART_DELAY_MIN_S), RESTART_DELAY_MAX_S)
        self.start_time_s = now_s + self.restart_delay_s

    def stop(self, timeout_s: float) -> None:
        deadline_s = time.monotonic() + timeout_s
        if self.pid:
            os.kill(self.pid, signal.SIGTERM)
            os.kill(self.pid, signal.SIGCONT)
        while self.pid and self.reap() is None:
            if (remaining_s := deadline_s - time.monotonic()) > 0:
                signal.sigtimedwait({signal.SIGCHLD}, remaining_s)
            else:
                os.kill(self.pid, signal.SIGKILL)
                signal.sigwait({signal.SIGCHLD})

    def kill_without_blocking(self) -> None:
        """For a process at idle priority, whose exit can take minutes on a busy CPU."""
        if self.pid:
            os.kill(self.pid, signal.SIGKILL)
            with contextlib.suppress(OSError):  # this needs CAP_SYS_NICE or RLIMIT_NICE
                for thread in Path(f"/proc/{self.pid}/task").iterdir():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setscheduler(int(thread.name), os.SCHED_OTHER, os.sched_param(0))
        deadline_s = time.monotonic() + TRAINER_EXIT_TIMEOUT_S
        while self.pid and self.reap() is None and (now_s := time.monotonic()) < deadline_s:
            signal.sigtimedwait({signal.SIGCHLD}, deadline_s - now_s)

    def _run_target(self) -> None:
        # Ctrl-C reaches the whole process group, but the supervisor decides the order of exits.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _SIGNALS)
        self.hooks.on_process_started(self.name)
        self.target()


class _Watchdog:
    """Wakes the server's loop and checks that it ran, at no cost to a request.

    It counts probes and not seconds, so a pause of the whole box is not taken for a hang.
    """

    def __init__(self, shared_state: SharedState) -> None:
        self._shared_state = shared_state
        self._wake_count = 0
        self._remaining_count = STARTUP_PROBE_MISS_COUNT_MAX
        self.probe_time_s = time.monotonic() + PROBE_INTERVAL_S
        shared_state.wake_server()

    def probe_server(self, now_s: float) -> bool:
        """Send a probe if one is due. Return false if the server hangs."""
        if now_s >= self.probe_time_s:
            previous_count, self._wake_count = self._wake_count, self._shared_state.get_wake_count()
            is_missed = self._wake_count == previous_count
            self._remaining_count = self._remaining_count - 1 if is_missed else PROBE_MISS_COUNT_MAX
            self._shared_state.is_server_hung[0] = is_missed and self._wake_count > 0
            self.probe_time_s = now_s + PROBE_INTERVAL_S
            self._shared_state.wake_server()
        return self._remaining_count > 0


def run_box(
    config: BoxConfig,
    hooks: BoxHooks | None = None,
    on_processes_changed: ProcessObserver | None = None,
) -> None:
    """Run a box until SIGTERM or SIGINT. Raise `OperationError` if its server dies.

    `on_processes_changed` gets the pids of the server, the agent and the trainer, at boot and after
    each change. A pid is 0 while that process waits for its restart.
    """
    hooks = hooks or BoxHooks()
    if config.device.kind == "native":
        restrict_cores_to_quota()
    # A bad setting must stop the box here, rather than fail a child on every restart.
    model = preload_model(config.fleet.model)
    get_policy(config.fleet.policy, config.fleet.policy_overrides)
    read_credential(config.credential_file)
    load_tls_context(config)

    with contextlib.ExitStack() as stack:
        lock_descriptor = _open_data_directory(config)
        stack.callback(os.close, lock_descriptor)
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS)
        stack.callback(signal.pthread_sigmask, signal.SIG_SETMASK, previous_mask)
        shared_state = create_shared_state(model, config.data_dir)
        exiting: list[_Child] = []
        while _run_children(
            config, model, shared_state, hooks, lock_descriptor, on_processes_changed, exiting
        ):
            # The counters and the device's clock start again, as after a boot. The announcement
            # stays, so the new server needs no coordinator and serves no older version.
            announcement = shared_state.get_announcement()
            shared_state.close_descriptors()
            shared_state = create_shared_state(model, config.data_dir)
            shared_state.follows_hang = True
            if announcement is not None:
                shared_state.announce_model(*announcement)


def create_shared_state(model: Model, data_dir: Path) -> SharedState:
    shared_state = SharedState(model)
    shared_state.cameras.reserve_names(read_camera_names(data_dir))
    return shared_state


def _run_children(
    config: BoxConfig,
    model: Model,
    shared_state: SharedState,
    hooks: BoxHooks,
    lock_descriptor: int,
    observer: ProcessObserver | None,
    exiting: list[_Child],
) -> bool:
    """Start and supervise the children, and stop them all. Return whether the server hung.

    `exiting` collects the killed trainers, which may have to be reaped later.
    """
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(create_listener(config))
        channel = stack.enter_context(contextlib.closing(TrainerChannel()))

        def start_trainer() -> None:
            # A starved trainer is slow even to die, and must not delay the box's next boot.
            os.close(lock_descriptor)
            run_trainer(config, model, shared_state, hooks, channel)

        server = _Child(
            "server", hooks, lambda: run_server(config, model, shared_state, hooks, listener)
        )
        agent = _Child(
            "agent", hooks, lambda: run_agent(config, model, shared_state, hooks, channel)
        )
        trainer = _Child("trainer", hooks, start_trainer)
        # These run in reverse: the server drains, and then the agent saves its state.
        stack.callback(exiting.append, trainer)
        stack.callback(trainer.kill_without_blocking)
        stack.callback(agent.stop, STOP_TIMEOUT_S)
        stack.callback(shared_state.set_serving_version, 0)
        stack.callback(server.stop, STOP_TIMEOUT_S + config.fleet.deadline_ms / 1000)
        shared_state.set_label_log_end(Outbox(config.data_dir).find_next_position())
        shared_state.record_label_flush(time.monotonic())
        gc.freeze()
        server.start()
        listener.close()
        watchdog = _Watchdog(shared_state)
        pacer = None
        if config.device.kind == "native":
            pacer = QuotaPacer(lambda: trainer.pid)
            stack.callback(pacer.stop_pacing)
        return _supervise_children(server, agent, trainer, watchdog, pacer, observer, exiting)


def _open_data_directory(config: BoxConfig) -> int:
    # Versions of different fleets are unrelated, so the format names the fleet.
    format_name = f"mirabel-box {config.fleet.fleet_id}"
    try:
        return open_data_directory(config.data_dir, format_name, DATA_FORMAT_VERSION)
    except OSError as error:
        raise OperationError(f"data_dir {config.data_dir}: {error.strerror}") from None


def _supervise_children(
    server: _Child,
    agent: _Child,
    trainer: _Child,
    watchdog: _Watchdog,
    pacer: QuotaPacer | None,
    observer: ProcessObserver | None,
    exiting: list[_Child],
) -> bool:
    """Return false on a stop signal, and true after killing a server that hangs."""
    published_pids = None
    while True:
        exiting[:] = [child for child in exiting if child.pid and child.reap() is None]
        for child in (agent, trainer):
            if (exit_status := child.reap()) is not None:
                logger.warning("child_exited", extra={"child": child.name, "status": exit_status})
                child.schedule_restart()
            if not child.pid and time.monotonic() >= child.start_time_s:
                child.try_start()
        pids = (server.pid, agent.pid, trainer.pid)
        if observer is not None and pids != published_pids:
            observer(*pids)
            published_pids = pids
        start_times_s = [child.start_time_s for child in (agent, trainer) if not child.pid]
        wake_time_s = min([watchdog.probe_time_s, *start_times_s])
        if pacer is not None:
            wake_time_s = min(wake_time_s, pacer.pace_trainer())
        received = signal.sigtimedwait(_SIGNALS, max(wake_time_s - time.monotonic(), 0))
        if received is not None and received.si_signo in _STOP_SIGNALS:
            return False
        # The server exits with 0 after a SIGTERM that was sent to every process of the box.
        if (exit_status := server.reap()) == 0:
            return False
        if exit_status is not None:
            raise OperationError(f"the server process exited with status {exit_status}")
        if not watchdog.probe_server(time.monotonic()):
            logger.error("server_hung", extra={"pid": server.pid})
            server.stop(0.0)
            return True
