"""Keeps the large blobs of one command on the replicas from one attempt to the next."""

from mirabel.coordinator.protocol.archive import Archive, NewBlobs
from mirabel.coordinator.storage.blobs import BlobKey

# A repeated transfer may take this many times as many rounds as the command has taken so far.
RETENTION_FACTOR = 4


class CommandBlobs:
    """A transfer can outlast a round, whose decision fails the swap and prunes its blobs."""

    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._first_round = 0
        self._retention_round = 0
        self._stored_keys: set[BlobKey] = set()

    def start_attempt(self, round_number: int) -> NewBlobs:
        """`round_number` is as in `NewBlobs`."""
        self._first_round = self._first_round or round_number
        if round_number > self._retention_round:
            elapsed_round_count = round_number - self._first_round
            self._retention_round = round_number + RETENTION_FACTOR * elapsed_round_count
        return NewBlobs(round_number, self._retention_round)

    async def replicate_blobs(self, blobs: NewBlobs) -> None:
        """Skip the keys of earlier attempts: their rounds are undecided, so none was pruned."""
        await self._archive.replicate_blobs(
            {key: item for key, item in blobs.contents.items() if key not in self._stored_keys}
        )
        self._stored_keys.update(blobs.contents)
