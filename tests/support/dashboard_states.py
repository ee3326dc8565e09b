"""States of a `MonitoredFleet` that the dashboard must show."""

from datetime import UTC, datetime

import numpy as np

from mirabel.coordinator.monitoring.box_states import summarize_boxes
from mirabel.learning.exchange.variants import VariantPointer
from mirabel.wire.boxes import CameraStatus, DriftStatus, ModelPointer
from mirabel.wire.operator import FleetState
from tests.support.histories import create_digest


def report_camera(fleet, state, name="front"):
    fields = {"drift": DriftStatus(cameras=(CameraStatus(name, state, 0),))}
    fleet.send_report("box-0", 10, refused=(0, 0), fields=fields)


def summarize_box(fleet):
    monitor, now = fleet.monitor, datetime.now(UTC)
    states = monitor.classify_boxes()
    return summarize_boxes(
        monitor.telemetry, np.array([0]), states, monitor.task_names, fleet.now_s, now, [{}]
    )[0]


def publish_canary(fleet, version, rollout=None):
    canary = VariantPointer(2, version, create_digest(9), canary=True)
    model = ModelPointer(version, create_digest(1), variants=(canary,))
    fleet.now_s += 2  # the snapshot is cached
    fleet.send_status(fleet=FleetState(version, 75.0, False, model, rollout=rollout))
