"""Durable records of commands that replace a credential, written before the command is sent.

A command can end between the replicas' write and its own record of the result. Its intent then
remains: `restore` treats the credential as replaced, unless a later command resolves the intent.
"""

import contextlib
import fcntl
import secrets
from collections.abc import Iterator
from pathlib import Path

import msgspec

from mirabel.cluster.change_records import read_record
from mirabel.common.errors import InputError
from mirabel.common.files import create_directory, sync_directory, write_atomically
from mirabel.common.structs import Identifier, Message
from mirabel.security.credentials import Role


class Intent(Message, frozen=True):
    role: Role
    name: Identifier
    is_revocation: bool = False

    @property
    def command(self) -> str:
        if self.role == "box":
            return f"{'revoke' if self.is_revocation else 'enroll'} {self.name}"
        return "viewer-credential" if self.role == "viewer" else "rotate operator"


class IntentLog:
    """One file for each intent. The command that wrote it holds its lock until it ends."""

    def __init__(self, operator_config_file: Path) -> None:
        self._directory = operator_config_file.with_name("intents")

    @contextlib.contextmanager
    def record_intent(self, intent: Intent) -> Iterator[Path]:
        """The intent outlives the block, unless its path is passed to `remove_intent`."""
        create_directory(self._directory)
        path = self._directory / secrets.token_hex(8)
        hidden_path = path.with_name(f".{path.name}")  # until it is locked
        write_atomically(hidden_path, msgspec.json.encode(intent) + b"\n")
        with hidden_path.open("r+b") as file:
            with contextlib.suppress(OSError):  # NFS may refuse the lock
                fcntl.flock(file, fcntl.LOCK_EX)
            hidden_path.rename(path)
            sync_directory(self._directory)
            yield path

    def remove_intent(self, path: Path) -> None:
        path.unlink(missing_ok=True)
        sync_directory(self._directory)

    def read_intents(self) -> dict[Path, Intent]:
        intents = {path: read_record(path, Intent) for path in self._directory.glob("[!.]*")}
        return {path: intent for path, intent in intents.items() if intent is not None}

    def list_revocations(self, intent: Intent) -> list[Path]:
        """Return the interrupted revocations that `intent` supersedes once it has succeeded."""
        with contextlib.suppress(InputError):  # a damaged file must not prevent the command
            revocation = Intent(intent.role, intent.name, is_revocation=True)
            return [
                x
                for x, item in self.read_intents().items()
                if item == revocation and _is_abandoned(x)
            ]
        return []

    def read_abandoned_intents(self) -> dict[Path, Intent]:
        """Return the intents whose commands have ended."""
        return {path: item for path, item in self.read_intents().items() if _is_abandoned(path)}


def _is_abandoned(path: Path) -> bool:
    try:
        with path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except (BlockingIOError, FileNotFoundError):
        return False
    except OSError:
        # With no locks, a running command is cancelled with an error. No change goes unrecorded.
        return True
    return path.exists()  # its command may have removed it, and then released the lock
