"""Rounds that close late, or without the updates of some boxes."""

from tests.coordinator.test_early_rounds import ROUND, ShorteningNode
from tests.support.known_issues import mark_known_issue


@mark_known_issue("a heartbeat does not say whether its early round predates the freeze")
async def test_resumed_round_is_not_early_beside_a_replica_of_0_5_0():
    node = ShorteningNode()
    for sequence, is_frozen in ((1, False), (2, True), (3, False)):
        node.receive_heartbeat(sequence, is_frozen, early_round=ROUND)  # as that release sends it
    assert not node.is_round_early
