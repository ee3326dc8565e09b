"""Records what each coordinator replica says during a run, and what it holds at the end."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterator, Sequence

import msgspec

from mirabel.cluster.operator_client import OperatorClient
from mirabel.cluster.plan import format_coordinator_id
from mirabel.common.errors import OperationError
from mirabel.common.files import compute_digest
from mirabel.harness.clock import RunClock
from mirabel.harness.history.events import (
    EventWriter,
    ManifestObservation,
    RecoveryFailure,
    ReplicaObservation,
    TaskWeightSample,
)
from mirabel.wire.manifest import Manifest
from mirabel.wire.operator import ReplicaStatus

_POLL_INTERVAL_S = 0.5
_STATUS_AGE_MAX_S = 1.5


class UnreachableBoxError(OperationError):
    """A box does not answer, which says nothing about the committed versions."""


class ReplicaObserver:
    def __init__(
        self,
        client: OperatorClient,
        clock: RunClock,
        writer: EventWriter,
        task_names: Sequence[str],
    ) -> None:
        self._client = client
        self._clock = clock
        self._writer = writer
        self._task_names = task_names
        urls = client.config.coordinator_urls
        self._urls = {format_coordinator_id(index): url for index, url in enumerate(urls)}
        self._observations: dict[str, ReplicaObservation] = {}
        self._leader_id = format_coordinator_id(0)
        self.manifests: dict[int, Manifest] = {}  # by round

    def get_statuses(self) -> dict[str, ReplicaStatus | None]:
        """Return each replica's latest status, or `None` if it has stopped answering."""
        oldest_s = self._clock.get_time_s() - _STATUS_AGE_MAX_S
        return dict.fromkeys(self._urls) | {
            replica_id: observation.status
            for replica_id, observation in self._observations.items()
            if observation.time_s >= oldest_s
        }

    def get_leader_id(self) -> str:
        """Return the leader that most replicas name. During an election, return the last one."""
        statuses = self.get_statuses().values()
        votes = Counter(status.leader_id for status in statuses if status and status.leader_id)
        if votes:
            self._leader_id = votes.most_common(1)[0][0]
        return self._leader_id

    async def poll_replicas(self) -> None:
        """Run until cancelled."""
        await asyncio.gather(*map(self._poll_replica, self._urls))

    @contextlib.contextmanager
    def record_failure(self) -> Iterator[None]:
        """Record an `OperationError` in the block as a failure to recover, which fails the run."""
        try:
            yield
        except OperationError as error:
            failure = RecoveryFailure(
                time_s=self._clock.get_time_s(),
                description=str(error),
                promise="P1" if isinstance(error, UnreachableBoxError) else "P2",
            )
            self._writer.append_event(failure)

    async def record_final_state(self) -> None:
        """Read every manifest from each replica, and verify the bytes of every stored model."""
        await asyncio.gather(
            *(asyncio.to_thread(self._audit_replica, replica_id) for replica_id in self._urls)
        )

    async def _poll_replica(self, replica_id: str) -> None:
        last_round = 0
        while True:
            status = await asyncio.to_thread(self._observe_status, replica_id)
            if status is not None:
                if status.task_weights and replica_id == self.get_leader_id():
                    weights = tuple(status.task_weights[name] for name in self._task_names)
                    time_s = self._clock.get_time_s()
                    self._writer.append_event(TaskWeightSample(time_s=time_s, weights=weights))
                if status.fleet is not None and status.fleet.round > last_round + 1:
                    with contextlib.suppress(OperationError):
                        manifests = await asyncio.to_thread(
                            self._observe_manifests, replica_id, last_round, final=False
                        )
                        self.manifests |= {manifest.round: manifest for manifest in manifests}
                        last_round = manifests[-1].round if manifests else last_round
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _observe_status(self, replica_id: str) -> ReplicaStatus | None:
        sent_s, status = self._clock.get_time_s(), None
        with contextlib.suppress(OperationError):
            status = self._client.get_replica_status(self._urls[replica_id])
        observation = ReplicaObservation(
            time_s=self._clock.get_time_s(), sent_s=sent_s, replica_id=replica_id, status=status
        )
        self._observations[replica_id] = observation
        self._writer.append_event(observation)
        return status

    def _observe_manifests(self, replica_id: str, after_round: int, final: bool) -> list[Manifest]:
        manifests: list[Manifest] = []
        while page := msgspec.json.decode(
            self._read_path(replica_id, f"/v1/manifests?after={after_round}"), type=list[Manifest]
        ):
            manifests += page
            after_round = page[-1].round
        time_s = self._clock.get_time_s()
        for manifest in manifests:
            self._writer.append_event(
                ManifestObservation(
                    time_s=time_s, replica_id=replica_id, manifest=manifest, final=final
                )
            )
        return manifests

    def _audit_replica(self, replica_id: str) -> None:
        with self.record_failure():
            self._observe_manifests(replica_id, 0, final=True)
            status = self._observe_status(replica_id)
            if status is None:
                raise OperationError(f"{replica_id} did not answer at the end of the run")
            for digest in status.stored_models:
                if compute_digest(self._read_path(replica_id, f"/v1/models/{digest}")) != digest:
                    raise OperationError(f"{replica_id} serves wrong bytes for model {digest}")

    def _read_path(self, replica_id: str, path: str) -> bytes:
        return self._client.send_request(self._urls[replica_id], "GET", path)
