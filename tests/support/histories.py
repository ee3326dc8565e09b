"""Builds small histories, in which tests plant violations."""

import msgspec
import numpy as np

from mirabel.harness.history.events import (
    EventWriter,
    Injection,
    ManifestObservation,
    ReceiptObservation,
    ReplicaObservation,
)
from mirabel.harness.history.requests import REQUEST_DTYPE, RequestWriter
from mirabel.harness.history.run import RunInfo, create_history
from mirabel.harness.results.summary import summarize_run
from mirabel.wire.boxes import ModelPointer, Receipt
from mirabel.wire.manifest import CountedUpdate, Manifest
from mirabel.wire.operator import FleetState, ReplicaStatus

REPLICA_IDS = ("coordinator-0", "coordinator-1", "coordinator-2")
RUN = RunInfo(
    scenario="example",
    policy="dpp",
    seed=1,
    mode="real",
    duration_s=60,
    box_ids=("box-0000", "box-0001", "box-0002", "box-0003"),
    coordinator_count=3,
    task_names=("crowding", "hazards"),
    deadline_ms=150,
    round_period_s=20,
    shard_count=1,
)


def create_digest(number):
    return f"{number:064x}"


def create_requests(time_s, latency_ms=10.0, lag_ms=0.1, **fields):
    """Return one record per element of `time_s`; by default a correct answer from box 0."""
    time_s = np.atleast_1d(time_s)
    requests = np.zeros(len(time_s), REQUEST_DTYPE)
    requests["scheduled_us"] = np.round(time_s * 1e6)
    requests["latency_us"] = np.round(np.multiply(latency_ms, 1000))
    requests["send_lag_us"] = np.round(np.multiply(lag_ms, 1000))
    for name, value in ({"status": 200, "version": 1, "correct": True} | fields).items():
        requests[name] = value
    return requests


def create_manifest(number, **changes):
    """Return the manifest of round `number`, in a run in which every round commits."""
    manifest = Manifest(
        round=number,
        status="committed",
        version=number + 1,
        base_version=number,
        model_digest=create_digest(changes.get("version", number + 1)),
        task_weights={"crowding": 0.75, "hazards": 0.25},
        updates=(
            CountedUpdate("box-0000", create_digest(100 + number), 0.6),
            CountedUpdate("box-0001", create_digest(200 + number), 0.4),
        ),
        commit_delay_s=0.5,
    )
    return msgspec.structs.replace(manifest, **changes)


class HistoryBuilder:
    """Starts with one correct answer, from the last box, and no event."""

    def __init__(self, directory, **changes):
        self.directory = directory
        self.run = msgspec.structs.replace(RUN, **changes)
        self.blocks = [create_requests(0, box_index=self.run.box_count - 1)]
        self.events = []

    def add_requests(self, time_s, **fields):
        self.blocks.append(create_requests(time_s, **fields))

    def add_injection(self, kind, time_s, end_s, box_indices=(0,), **fields):
        self.events.append(
            Injection(kind=kind, time_s=time_s, end_s=end_s, box_indices=box_indices, **fields)
        )

    def add_receipt(self, number, box_id, digest):
        self.events.append(ReceiptObservation(time_s=1, receipt=Receipt(number, box_id, digest)))

    def add_manifest(self, time_s, manifest, replica_ids=REPLICA_IDS, final=False):
        self.events += [
            ManifestObservation(time_s=time_s, replica_id=name, manifest=manifest, final=final)
            for name in replica_ids
        ]

    def add_poll(
        self, time_s, replica_id, version, stored_versions, ready=True, duration_s=0.01, **changes
    ):
        fleet = FleetState(version, 10.0, False, ModelPointer(version, create_digest(version)))
        status = ReplicaStatus(
            id=replica_id,
            ready=ready,
            fleet=msgspec.structs.replace(fleet, **changes),
            stored_models=tuple(map(create_digest, stored_versions)),
        )
        self.events.append(
            ReplicaObservation(
                sent_s=time_s, time_s=time_s + duration_s, replica_id=replica_id, status=status
            )
        )

    def add_rounds(self, *manifests):
        """Record that every replica returned each manifest and stored its model."""
        for manifest in manifests:
            time_s = manifest.round * self.run.round_period_s + manifest.commit_delay_s
            self.add_manifest(time_s, manifest)
            self.add_manifest(1000, manifest, final=True)
            for replica_id in REPLICA_IDS:
                version, open_round = manifest.version, manifest.round + 1
                self.add_poll(time_s + 0.1, replica_id, version, [version], round=open_round)

    def write_history(self):
        create_history(self.directory, self.run)
        request_writer = RequestWriter(self.directory, "shard-0")
        for block in self.blocks:
            request_writer.append_requests(block)
        request_writer.close(sum(map(len, self.blocks)))
        event_writer = EventWriter(self.directory, "observer")
        for event in self.events:
            event_writer.append_event(event)
        event_writer.close()

    def summarize_run(self):
        self.write_history()
        return summarize_run(self.directory)

    def count_violations(self, promise=None):
        """Return the count of each broken rule, for one promise or for all."""
        violations = self.summarize_run().violations
        return {item.rule: item.count for item in violations if promise in (None, item.promise)}
