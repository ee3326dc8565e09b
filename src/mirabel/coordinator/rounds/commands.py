"""Makes an operator's command take effect at most once, and never after a later command."""

from typing import Annotated, NamedTuple

import msgspec

COMMAND_ID_BITS = 40
CommandId = Annotated[int, msgspec.Meta(ge=0, lt=2**COMMAND_ID_BITS)]


class Precondition(NamedTuple):
    """Every attempt of one command carries the same values; see `mirabel.wire.operator`."""

    revision: int | None = None  # of the state when the operator issued the command
    command_id: int | None = None

    def check_revision(self, actual_revision: int, last_command_id: int | None) -> bool:
        """Return whether the command must still run: `False` if an earlier attempt succeeded."""
        if self.revision in (None, actual_revision):
            return True
        if self.command_id is not None and self.command_id == last_command_id:
            return False
        raise CommandConflictError(
            f"another command came first: the revision is {actual_revision}, expected "
            f"{self.revision}; check the fleet's state before you repeat this one"
        )


NO_PRECONDITION = Precondition()


class CommandConflictError(Exception):
    """The state has changed since the operator issued the command."""


class CommandRefusedError(Exception):
    """The command does not apply to the fleet in its present state."""
