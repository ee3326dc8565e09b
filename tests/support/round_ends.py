"""Ends the open round early, with the heartbeat that a leader would send after an onset."""

import msgspec
from msgspec.structs import replace

from mirabel.coordinator.api.peer_client import HEARTBEAT_PATH, decode_frame, encode_frame_header
from mirabel.coordinator.consensus.peers import create_peer_headers
from mirabel.coordinator.replication.heartbeat import Heartbeat
from mirabel.coordinator.rounds.closing_rule import UploadActivity
from mirabel.security.credentials import read_secret
from mirabel.wire.operator import ReplicaStatus


async def shorten_round(fleet, round_number):
    """It has no effect unless the first replica of `fleet` knows that the round is running."""
    headers = create_peer_headers(fleet.config, read_secret(fleet.config.secret_file))

    async def send_heartbeat(heartbeat):
        frame = encode_frame_header(heartbeat)
        return await fleet.send_request("POST", HEARTBEAT_PATH, headers=headers, data=frame)

    _, body = await fleet.send_request("GET", "/v1/status")
    heartbeat = Heartbeat(
        status=replace(msgspec.json.decode(body, type=ReplicaStatus), id="leader"),
        is_recovered=True,
        head=None,
        remaining_s=0.0,
        is_closing=False,
        uploads=UploadActivity(),
        guidance=None,
    )
    head = decode_frame((await send_heartbeat(heartbeat))[1], Heartbeat)[0].head
    if head is None or head.frozen or head.round != round_number:
        return False
    await send_heartbeat(replace(heartbeat, head=head, early_round=round_number))
    return True
