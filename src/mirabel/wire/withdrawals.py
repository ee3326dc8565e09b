"""The fleet's own record of the models that it withdrew. Operators copy it for a restore."""

import secrets
from typing import Self

from msgspec.structs import replace

from mirabel.common.structs import Message

ROLLBACK_COUNT_MAX = 32
_INSTANCE_ID_BITS = 48  # exact in JavaScript


class Withdrawals(Message, frozen=True):
    """A replica before 0.8.0 resets every field when it changes the head."""

    # Random at the bootstrap, or 0 if unknown. Versions of different instances are unrelated.
    instance_id: int = 0
    rollbacks: tuple[tuple[int, int], ...] = ()  # the newest ones' version and target version
    canary_end_version: int = 0  # no canary of an earlier version may be served again

    @classmethod
    def create_instance(cls) -> Self:
        return cls(1 + secrets.randbits(_INSTANCE_ID_BITS))

    def add_rollback(self, version: int, target_version: int) -> Self:
        rollbacks = (*self.rollbacks, (version, target_version))
        return replace(self, rollbacks=rollbacks[-ROLLBACK_COUNT_MAX:])

    def end_canaries(self, version: int) -> Self:
        """End the canaries that versions before `version` published."""
        return replace(self, canary_end_version=max(self.canary_end_version, version))
