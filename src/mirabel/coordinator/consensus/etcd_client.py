"""A client for the JSON gateway of the replica's own etcd member.

The member forwards requests to the etcd leader, so failing over means retrying until a new leader
is elected. The gateway encodes 64-bit integers as strings and omits fields with a zero value.
"""

import asyncio
import base64
import contextlib
import ssl
from typing import Any

import aiohttp
import msgspec

from mirabel.common.connection_pool import LifoConnector
from mirabel.common.files import compute_digest
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError

RETRY_DELAY_S = 0.02
BULK_TIMEOUT_S = 30.0  # to read every key of the largest fleet on a busy machine
CANDIDATE_TTL_S = 2
CANDIDATES_PREFIX = "candidates/"

Json = dict[str, Any]


class EtcdGateway:
    def __init__(self, url: str, tls_context: ssl.SSLContext, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._url = url
        self._session = aiohttp.ClientSession(connector=LifoConnector(ssl=tls_context))

    async def call(self, method: str, request: Json, timeout_s: float | None = None) -> Json:
        """Send `request` once. After `MetadataUnavailableError` its outcome is unknown."""
        if self._session.closed:
            raise MetadataUnavailableError("the replica is stopping")
        timeout_s = self._timeout_s if timeout_s is None else timeout_s
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.post(f"{self._url}/v3/{method}", json=request) as response,
            ):
                body = await response.read()
            if response.status == 200:
                return msgspec.json.decode(body, type=Json)
            reason = body[:200].decode(errors="replace")
        except TimeoutError:
            reason = f"no reply within {timeout_s} s"
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            reason = str(error)
        raise MetadataUnavailableError(f"etcd {method}: {reason}")

    async def read_range(self, request: Json, timeout_s: float | None = None) -> list[Json]:
        """Read linearizably. etcd fails pending reads when the leader changes, so retry those."""
        loop = asyncio.get_running_loop()
        deadline_s = loop.time() + (timeout_s or self._timeout_s)
        while True:
            try:
                reply = await self.call("kv/range", request, round(deadline_s - loop.time(), 3))
                return list(reply.get("kvs", []))
            except MetadataUnavailableError:
                if loop.time() + 2 * RETRY_DELAY_S >= deadline_s:
                    raise
                await asyncio.sleep(RETRY_DELAY_S)

    async def has_quorum(self) -> bool:
        """Return whether the member is a voter that can complete a linearizable read."""
        try:
            # A peer that asks waits for one whole timeout.
            await self.read_range({"key": _encode_base64(b"quorum")}, self._timeout_s / 2)
        except MetadataUnavailableError:
            return False
        return True

    async def commit_barrier(self) -> None:
        await self.call("kv/put", {"key": _encode_base64(b"barrier")})

    async def compute_digest(self, revision: int = 0) -> tuple[int, str]:
        """Return a revision, by default the latest, and a digest of every key at that revision."""
        everything = _encode_base64(b"\0")
        request = {"key": everything, "range_end": everything, "revision": revision}
        reply = await self.call("kv/range", request, BULK_TIMEOUT_S if not revision else None)
        content = msgspec.json.encode(reply.get("kvs", []), order="sorted")
        return revision or int(reply["header"]["revision"]), compute_digest(content)

    async def close(self) -> None:
        await self._session.close()


class EtcdStore:
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._renewal: asyncio.Task[None] | None = None
        self._lease_id: str | None = None

    async def read_key(self, key: str) -> Entry | None:
        records = await self._gateway.read_range({"key": _encode_base64(key.encode())})
        return _decode_entry(records[0]) if records else None

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        records = await self._gateway.read_range(
            {
                "key": _encode_base64(prefix.encode() or b"\0"),
                "range_end": _encode_base64(prefix.encode() + b"\xff"),  # UTF-8 never contains 0xff
                "min_mod_revision": after_revision + 1,
            }
        )
        return {base64.b64decode(item["key"]).decode(): _decode_entry(item) for item in records}

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        encoded_key = _encode_base64(key.encode())
        comparison = {"target": "MOD", "result": "EQUAL", "mod_revision": expected_revision}
        reply = await self._gateway.call(
            "kv/txn",
            {
                "compare": [{"key": encoded_key, **comparison}],
                "success": [{"request_put": {"key": encoded_key, "value": _encode_base64(value)}}],
            },
        )
        return int(reply["header"]["revision"]) if reply.get("succeeded") else None

    async def elect_leader(self, candidate_id: str) -> str | None:
        """Return the candidate whose member leads etcd, or else the longest-standing candidate.

        A replica is a candidate while it keeps calling this method. Following etcd's own election
        means that a crashed leader is replaced without waiting for its lease to expire.
        """
        if self._renewal is None or self._renewal.done():
            self._renewal = asyncio.create_task(self._renew_candidacy(candidate_id))
        candidates = await self.read_prefix(CANDIDATES_PREFIX)
        status = await self._gateway.call("maintenance/status", {})
        leader_member_id = status.get("leader", "").encode()
        ranking = sorted(
            candidates,
            key=lambda key: (candidates[key].value != leader_member_id, candidates[key].revision),
        )
        return ranking[0].removeprefix(CANDIDATES_PREFIX) if ranking else None

    async def close(self) -> None:
        if self._renewal is not None:
            self._renewal.cancel()
            await asyncio.wait([self._renewal])
        await self._gateway.close()

    def withdraw_candidacy(self) -> None:
        """Call this when the member restarts: the candidate's key holds the previous member id."""
        self._lease_id = None

    async def _renew_candidacy(self, candidate_id: str) -> None:
        with contextlib.suppress(MetadataUnavailableError):
            if self._lease_id is not None:
                reply = await self._gateway.call("lease/keepalive", {"ID": self._lease_id})
                if "result" not in reply or int(reply["result"].get("TTL", 0)) > 0:
                    return
            lease = await self._gateway.call("lease/grant", {"TTL": CANDIDATE_TTL_S})
            key = _encode_base64(f"{CANDIDATES_PREFIX}{candidate_id}".encode())
            member_id = _encode_base64(lease["header"]["member_id"].encode())
            await self._gateway.call(
                "kv/put", {"key": key, "value": member_id, "lease": lease["ID"]}
            )
            self._lease_id = lease["ID"]


def _encode_base64(content: bytes) -> str:
    return base64.b64encode(content).decode()


def _decode_entry(record: Json) -> Entry:
    return Entry(base64.b64decode(record.get("value", "")), int(record["mod_revision"]))
