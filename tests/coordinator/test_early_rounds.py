"""Which round the replicas take for an early one."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from mirabel.coordinator.node import Node
from mirabel.coordinator.protocol.head import HeadView

PERIOD_S, ROUND = 120.0, 5


class ShorteningNode(Node):
    def __init__(self):
        self.config = SimpleNamespace(id="a", fleet=SimpleNamespace(round_period_s=PERIOD_S))
        self.replica, self.guidance = SimpleNamespace(view=HeadView()), Mock()
        self.leader_id, self._early_round, self._shortening = "a", 0, (0, 0.0)
        self.replica.view.on_new_head = self._continue_early_rounds

    def shorten_round(self, limit_s):
        self.guidance.limit_remaining_s = lambda remaining_s: min(remaining_s, limit_s)
        self._shorten_round()

    def receive_heartbeat(self, sequence, is_frozen=False, early_round=0, remaining_s=PERIOD_S):
        head = SimpleNamespace(sequence=sequence, round=ROUND, frozen=is_frozen)
        fields = {"head": head, "remaining_s": remaining_s, "early_round": early_round}
        self.observe_heartbeat(Mock(batches=(), forwarded_batches=(), **fields))


@pytest.mark.parametrize(("limit_s", "is_early"), [(PERIOD_S, False), (10.0, True)])
async def test_resumed_round_is_early_only_if_it_is_shortened_again(limit_s, is_early):
    node = ShorteningNode()
    node.receive_heartbeat(1)
    node.shorten_round(10.0)
    assert node.is_round_early
    node.receive_heartbeat(2, is_frozen=True, early_round=ROUND)
    node.receive_heartbeat(3)
    node.receive_heartbeat(1, early_round=ROUND)  # from a peer that lags
    node.shorten_round(limit_s)
    assert node.is_round_early == is_early


async def test_replica_learns_from_a_peer_that_the_round_is_early():
    node = ShorteningNode()
    node.receive_heartbeat(1, early_round=ROUND)
    assert node.is_round_early


async def test_resumed_round_is_not_early_beside_a_replica_of_0_5_0():
    node = ShorteningNode()
    for sequence, is_frozen in ((1, False), (2, True), (3, False)):
        node.receive_heartbeat(sequence, is_frozen, early_round=ROUND)  # as that release sends it
    assert not node.is_round_early
    node.receive_heartbeat(3, early_round=ROUND, remaining_s=10.0)
    assert node.is_round_early


async def test_resumed_round_is_not_early_on_a_replica_that_missed_the_freeze():
    node = ShorteningNode()
    node.receive_heartbeat(1, early_round=ROUND, remaining_s=10.0)
    node.receive_heartbeat(3)
    assert not node.is_round_early
