"""The metadata store on etcd. It returns only results that a majority of the replicas confirms."""

import asyncio
import contextlib
import zlib
from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from mirabel.coordinator.consensus.etcd_client import (
    EtcdGateway,
    KeyRange,
    KeyValue,
    RangeResult,
    parse_range_reply,
)
from mirabel.coordinator.metadata import Entry, MetadataUnavailableError, write_expiry_s

CANDIDATE_TTL_S = 2
CANDIDATES_PREFIX = b"candidates/"
WRITE_LEASE_KEY = b"write-lease"
# etcd's database has no checksums, so each write adds one under a second key. UTF-8 never contains
# this byte, so no prefix read returns those keys.
CHECKSUM_PREFIX = b"\xff"


class EtcdStore:
    def __init__(
        self, gateway: EtcdGateway, confirm_result: Callable[[RangeResult], Awaitable[int]]
    ) -> None:
        """`confirm_result` returns the newest revision among the replicas that confirm."""
        self._gateway = gateway
        self._confirm_result = confirm_result
        self._renewal: asyncio.Task[None] | None = None
        self._lease_id: str | None = None

    async def read_key(self, key: str) -> Entry | None:
        return (await self._read_entries(KeyRange(key.encode()))).get(key)

    async def read_prefix(self, prefix: str, after_revision: int = 0) -> dict[str, Entry]:
        return await self._read_entries(_select_prefix(prefix.encode(), after_revision))

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int | None:
        return await self.swap_entries({key: Entry(value, expected_revision)})

    async def swap_entries(self, entries: Mapping[str, Entry]) -> int | None:
        key_range = KeyRange(next(iter(entries)).encode())
        comparisons, puts = [], []
        for key, entry in entries.items():
            name, value = key.encode(), entry.value
            comparisons.append(
                {"key": name, "target": "MOD", "result": "EQUAL", "mod_revision": entry.revision}
            )
            puts.append({"key": name, "value": value})
            puts.append({"key": CHECKSUM_PREFIX + name, "value": _compute_checksum(name, value)})
        if (expiry_s := write_expiry_s.get()) is not None:
            # etcd refuses the whole transaction if one of its puts names an expired lease.
            lease = await self._gateway.call("lease/grant", {"TTL": expiry_s})
            puts.append({"key": WRITE_LEASE_KEY, "lease": lease["ID"]})
        reply = await self._gateway.call(
            "kv/txn",
            {
                "compare": comparisons,
                "success": [*({"request_put": put} for put in puts), {"request_range": key_range}],
                "failure": [{"request_range": key_range}],
            },
        )
        range_reply = reply["responses"][-1]["response_range"] | {"header": reply["header"]}
        await self._confirm_result(result := parse_range_reply(key_range, range_reply))
        return result.key_range.revision if reply.get("succeeded") else None

    async def elect_leader(self, candidate_id: str) -> str | None:
        """Return the candidate whose member leads etcd, or else the longest-standing candidate.

        A replica is a candidate while it keeps calling this method. Following etcd's own election
        means that a crashed leader is replaced without waiting for its lease to expire. The result
        is only a hint, so it is not confirmed.
        """
        if self._renewal is None or self._renewal.done():
            self._renewal = asyncio.create_task(self._renew_candidacy(candidate_id))
        result = await self._gateway.read_range(_select_prefix(CANDIDATES_PREFIX))
        status = await self._gateway.call("maintenance/status", {})
        leader_member_id = status.get("leader", "").encode()
        leader = min(
            result.decode_records(),
            key=lambda record: (record.value != leader_member_id, record.mod_revision),
            default=None,
        )
        if leader is None:
            return None
        return leader.key.removeprefix(CANDIDATES_PREFIX).decode(errors="replace")

    async def close(self) -> None:
        if self._renewal is not None:
            self._renewal.cancel()
            await asyncio.wait([self._renewal])
        await self._gateway.close()

    def withdraw_candidacy(self) -> None:
        """Call this when the member restarts: the candidate's key holds the previous member id."""
        self._lease_id = None

    async def _read_entries(self, key_range: KeyRange) -> dict[str, Entry]:
        result = await self._gateway.read_range(key_range)
        revision = await self._confirm_result(result)
        if revision > result.key_range.revision:
            # The member's read may have been stale. That revision has every confirmed write.
            newer = await self._gateway.read_range(replace(key_range, revision=revision))
            if newer.raw_records != result.raw_records:
                await self._confirm_result(result := newer)
        return decode_entries(result)

    async def _renew_candidacy(self, candidate_id: str) -> None:
        with contextlib.suppress(MetadataUnavailableError):
            if self._lease_id is not None:
                reply = await self._gateway.call("lease/keepalive", {"ID": self._lease_id})
                if "result" not in reply or int(reply["result"].get("TTL", 0)) > 0:
                    return
            lease = await self._gateway.call("lease/grant", {"TTL": CANDIDATE_TTL_S})
            key = CANDIDATES_PREFIX + candidate_id.encode()
            member_id = lease["header"]["member_id"].encode()
            await self._gateway.call(
                "kv/put", {"key": key, "value": member_id, "lease": lease["ID"]}
            )
            self._lease_id = lease["ID"]


def decode_entries(result: RangeResult) -> dict[str, Entry]:
    return {
        record.key.decode(): Entry(record.value, record.mod_revision)
        for record in result.decode_records()
        if not record.key.startswith(CHECKSUM_PREFIX)
    }


async def has_valid_checksums(gateway: EtcdGateway, result: RangeResult) -> bool:
    """A record that is newer than its checksum, or has none, was written by release 0.2.0."""
    key_range, records = result.key_range, result.decode_records()
    if any(record.mod_revision > key_range.revision > 0 for record in records):
        return False
    if records and not key_range.has_all_keys:
        range_end = key_range.range_end and CHECKSUM_PREFIX + key_range.range_end
        key_range = replace(key_range, key=CHECKSUM_PREFIX + key_range.key, range_end=range_end)
        records += (await gateway.read_range(key_range)).decode_records()
    records_by_key = {record.key: record for record in records}

    def is_valid(checksum: KeyValue) -> bool:
        record = records_by_key.get(checksum.key.removeprefix(CHECKSUM_PREFIX))
        if record is None or record.mod_revision < checksum.mod_revision:
            return False
        has_same_value = checksum.value == _compute_checksum(record.key, record.value)
        if record.mod_revision == checksum.mod_revision:
            return has_same_value
        # A later write would have changed more than `mod_revision`.
        counters = (record.create_revision, record.version)
        return not has_same_value or counters != (checksum.create_revision, checksum.version)

    return all(is_valid(item) for item in records if item.key.startswith(CHECKSUM_PREFIX))


def _compute_checksum(key: bytes, value: bytes) -> bytes:
    return b"1 %08x" % zlib.crc32(key + value)  # the format version, and the checksum


def _select_prefix(prefix: bytes, after_revision: int = 0) -> KeyRange:
    return KeyRange(prefix or b"\0", prefix + CHECKSUM_PREFIX, after_revision + 1)
