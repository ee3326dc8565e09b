"""Child processes that never outlive their parent."""

import contextlib
import ctypes
import logging
import os
import resource
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from mirabel.common.background_output import drain_standard_error
from mirabel.common.errors import InputError, OperationError

logger = logging.getLogger(__name__)

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_libc = ctypes.CDLL(None, use_errno=True)


def _call_prctl(option: int, value: int) -> None:
    if _libc.prctl(option, value, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")


def adopt_orphans() -> None:
    """Become the parent of every descendant whose own parent exits."""
    _call_prctl(_PR_SET_CHILD_SUBREAPER, 1)


def list_child_pids(pid: int) -> list[int]:
    """List the children of `pid`. Unlike psutil, this does not scan every process."""
    children: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children.extend(map(int, (thread / "children").read_text().split()))
    return sorted(children)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel send SIGKILL when the thread that created this process exits."""
    _call_prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def fork_process(target: Callable[[], object]) -> int:
    """Run `target` in a forked child that is killed when this thread exits, and return its pid.

    Call it with no running event loop, and no other thread than the log's. The child inherits
    the signal mask, and has default handlers for SIGINT, SIGTERM and SIGCHLD.
    """
    parent_pid = os.getpid()
    if sys.stdout is not None:  # the process was started with descriptor 1 closed
        sys.stdout.flush()
    if pid := os.fork():
        return pid
    exit_status = 1
    try:
        exit_with_parent(parent_pid)
        signal.set_wakeup_fd(-1)
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGCHLD):
            signal.signal(signal_number, signal.SIG_DFL)
        target()
        exit_status = 0
    except (InputError, OperationError) as error:
        logger.error("process_failed", extra={"error": str(error)})
    except BaseException:
        logger.exception("process_failed")
    finally:
        try:
            drain_standard_error()
        finally:
            os._exit(exit_status)


def raise_open_file_limit() -> None:
    """Raise the soft limit on open file descriptors to the hard limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
