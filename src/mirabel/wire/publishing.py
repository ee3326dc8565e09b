"""The part of the operator's protocol that brings in a model or the gate's data.

GET  /v1/architecture                        ModelSpec, with every task and class so far
POST /v1/admin/publish?canary=KEY=VALUE      a model file -> Publication; `canary` is optional
POST /v1/admin/publish?stages=1%25,100%25    the same, as a rollout
POST /v1/admin/rollout/advance?from=VERSION.STAGE_INDEX    FleetState; `from` is optional
POST /v1/admin/rollout/abort?from=VERSION    FleetState; that version published the canary
POST /v1/admin/promote                       Publication
POST /v1/admin/gate-data[?new_tasks=true]    an .npz dataset -> GateData

Publish, promote and rollback take `force=true`. Revisions are as in `mirabel.wire.operator`.
"""

from mirabel.common.structs import Message
from mirabel.wire.operator import FleetState

BODY_BYTES_MAX = 768 << 20  # with its message, a blob must fit a frame between replicas


class Publication(Message, frozen=True, kw_only=True):
    fleet: FleetState
    version: int
    variant: int  # 0 unless the model is a canary
    digest: str
    tagged_box_count: int | None = None  # of a canary with a tag
    # By task, on the gate's data: the published model, and the stable model before it.
    gate_accuracies: dict[str, float]
    previous_gate_accuracies: dict[str, float]
    note: str | None = None  # on what boxes train


class GateData(Message, frozen=True):
    label_counts: dict[str, int]  # by task
