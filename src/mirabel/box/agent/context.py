"""The objects that every part of the agent uses."""

from dataclasses import dataclass

from mirabel.box.agent.byte_budget import ByteBudget
from mirabel.box.agent.concurrency import DiskThread
from mirabel.box.config import BoxConfig
from mirabel.box.hooks import BoxHooks
from mirabel.box.shared_state import SharedState
from mirabel.learning.model.model import Model
from mirabel.wire.client import CoordinatorClient


@dataclass(frozen=True, slots=True)
class AgentContext:
    config: BoxConfig
    model: Model
    shared_state: SharedState
    hooks: BoxHooks
    client: CoordinatorClient
    budget: ByteBudget
    disk: DiskThread
