"""Observers of each replica, and uploaders that speak the box protocol and keep their receipts."""

import asyncio
import contextlib
import itertools
import json
import random
import time
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

import aiohttp
import blake3
import safetensors.numpy

from tools.promise_check import model
from tools.promise_check.cluster import ROUND_PERIOD_S, Cluster, RecoveryError, wait_until
from tools.promise_check.history import NO_REPLY, Download, ManifestView, ReplicaView, Upload

_POLL_TIMEOUT = aiohttp.ClientTimeout(0.5)
_HTTP_ERRORS = (aiohttp.ClientError, TimeoutError)
# A replica spools a 2 MB update that is incomplete after 0.12 s. `was_spooled` confirms that.
_BODY_PAUSE_S = 0.7
_CERTAIN_DRIFT_SCORE = 20
_SPLIT_CONTRIBUTOR_COUNT_MIN = 6


class FleetClient:
    def __init__(
        self, cluster: Cluster, session: aiohttp.ClientSession, model_directory: Path, seed: int
    ) -> None:
        self._cluster, self._history = cluster, cluster.history
        self._session = session
        self._model_directory = model_directory
        self._seed, self._random = seed, random.Random(seed)
        replica_ids = cluster.list_node_ids("coordinator")
        self._urls = {node_id: cluster.get_node(node_id)["url"] for node_id in replica_ids}
        gateway_urls = [cluster.get_node(item)["url"] for item in cluster.list_node_ids("gateway")]
        self._box_urls = [*self._urls.values(), *2 * gateway_urls]  # for the routes of boxes
        self._credentials = {"operator": (cluster.directory / "operator/credential").read_text()}
        self._variants_by_version: dict[int, list[dict]] = {1: []}
        self.leader_id = replica_ids[0]
        self.round = self.version = self.exported_version = 0
        self._listed_round = 0  # every manifest up to it has been read
        self.round_end_s = 0.0
        self.all_ready_at_s = 0.0
        self.is_splitting = False  # every uploader founds a large variant, or trains it

    def find_large_variant(self) -> int:
        """Return a variant that had enough updates to split in the last round, or 0."""
        views = self._history.manifest_views[-len(self._urls) :]
        manifest = max((view.manifests[-1] for view in views), key=lambda item: item["round"])
        counts = Counter(item["variant"] for item in manifest["updates"])
        return max((v for v in counts if counts[v] >= _SPLIT_CONTRIBUTOR_COUNT_MIN), default=0)

    async def enroll_uploader(self, box_id: str) -> None:
        command = await self._cluster.run_command("enroll", box_id)
        if command.exit_status:
            raise RecoveryError(f"`mirabel enroll {box_id}` failed: {command.error}")
        config_file = Path(command.output["config_file"])
        self._credentials[box_id] = config_file.with_name("credential").read_text()

    async def watch_statuses(self) -> None:
        while True:
            sent_s = time.monotonic()
            polls = [self._poll_status(node_id, sent_s) for node_id in self._urls]
            if all(await asyncio.gather(*polls)):
                self.all_ready_at_s = sent_s
            await asyncio.sleep(0.05)

    async def watch_manifests(self) -> None:
        await self.poll_manifests(0)
        while True:
            await self.poll_manifests(max(0, self.round - 4))
            await asyncio.sleep(0.5)

    async def poll_manifests(self, after_round: int) -> None:
        """Start earlier if the recorder has missed rounds, whose versions it must export."""
        after_round = min(after_round, self._listed_round)
        for node_id, url in self._urls.items():
            sent_s = time.monotonic()
            if manifests := await self._get_json(f"{url}/v1/manifests?after={after_round}"):
                view = ManifestView(node_id, sent_s, time.monotonic(), manifests)
                self._history.manifest_views.append(view)
                self._listed_round = max(self._listed_round, manifests[-1]["round"])
                for manifest in manifests:
                    self._variants_by_version.setdefault(manifest["version"], manifest["variants"])

    async def export_models(self) -> None:
        """Export every model of every version soon after its commit, before it can be pruned."""
        paths_by_digest: dict[str, Path] = {}
        while True:
            versions = [item for item in self._variants_by_version if item > self.exported_version]
            if not versions:
                await asyncio.sleep(0.1)
                continue
            version = min(versions)
            await self._export_model(version, 0)
            for item in self._variants_by_version[version]:
                variant, digest = item["variant"], item["model_digest"]
                if digest in paths_by_digest:
                    self.get_model_path(version, variant).hardlink_to(paths_by_digest[digest])
                else:
                    paths_by_digest[digest] = await self._export_model(version, variant)
                await self._request_download(digest)
            self.exported_version = version

    def get_model_path(self, version: int, variant: int) -> Path:
        return self._model_directory / f"{version}-{variant}.safetensors"

    async def _export_model(self, version: int, variant: int) -> Path:
        """If the export differs from the stored file, as with scales, keep that file too."""
        path = self.get_model_path(version, variant)
        options = ("--json", "--variant", str(variant), "--output", path)
        while (await self._cluster.run_command("export", version, options=options)).exit_status:
            await asyncio.sleep(0.3)
        pointer = json.loads(await self._read_until_success(f"/v1/versions/{version}"))
        digests = {item["variant"]: item["digest"] for item in pointer.get("variants", ())}
        digest = digests[variant] if variant else pointer["digest"]
        if blake3.blake3(path.read_bytes()).hexdigest() != digest:
            content = await self._read_until_success(f"/v1/models/{digest}")
            path.with_suffix(".stored").write_bytes(content)
        return path

    async def _read_until_success(self, route: str) -> bytes:
        while (reply := await self._get_route(route, "operator"))[0] != 200:
            await asyncio.sleep(0.1)
        return reply[1]

    async def _request_download(self, digest: str) -> None:
        """Ask for a variant as a box would that may have no right to it."""
        box_id, kind = map(self._random.choice, (model.UPLOADER_IDS, ("models", "deltas")))
        status, _ = await self._get_route(f"/v1/{kind}/{digest}", box_id)
        self._history.downloads.append(Download(box_id, digest, status))

    async def _get_route(self, route: str, name: str) -> tuple[int, bytes]:
        urls = list(self._urls.values()) if name == "operator" else self._box_urls
        url, headers = self._random.choice(urls), self._create_headers(name)
        with contextlib.suppress(*_HTTP_ERRORS):
            async with self._session.get(url + route, headers=headers, timeout=_POLL_TIMEOUT) as r:
                return r.status, await r.read()
        return NO_REPLY, b""

    async def upload_updates(self, box_id: str) -> None:
        """Upload once per round, in most rounds close to its end.

        In some rounds only a few uploaders take part, and in some a few claim a drift.
        """
        await wait_until(lambda: self.exported_version, "version 1 is exported")
        # "1-0.stored" has the parameters of a model that trains scales, and sorts last.
        template = safetensors.numpy.load_file(max(self._model_directory.glob("1-0.*")))
        draw = self._random
        while True:
            round_number, base_version = self.round, self.version
            lead_s = draw.choice((draw.uniform(0, ROUND_PERIOD_S), draw.gauss(0.05, 0.15)))
            shared = random.Random(f"{self._seed} {round_number}")
            rank = shared.sample(model.UPLOADER_IDS, len(model.UPLOADER_IDS)).index(box_id)
            score = _CERTAIN_DRIFT_SCORE * (rank < shared.choices(range(4), (12, 1, 1, 1))[0])
            variant = 0
            if self.is_splitting:
                await self.poll_manifests(round_number - 2)
                variant, rank, lead_s = self.find_large_variant(), 0, ROUND_PERIOD_S
                score = 0 if variant else _CERTAIN_DRIFT_SCORE
            await asyncio.sleep(min(ROUND_PERIOD_S, self.round_end_s - lead_s - time.monotonic()))
            payload = model.encode_marker_update(
                template, box_id, round_number, base_version, draw.randint(6, 12), score, variant
            )
            self._history.trained_variants[blake3.blake3(payload).hexdigest()] = variant
            if score:
                self._history.drift_claims.add((round_number, box_id))
            if rank < shared.choices((1, 2, len(model.UPLOADER_IDS)), (1, 1, 12))[0]:
                await self._upload_update(box_id, round_number, base_version, payload)
            while self.round == round_number:
                await asyncio.sleep(0.05)

    async def _upload_update(
        self, box_id: str, round_number: int, base_version: int, payload: bytes
    ) -> None:
        """Send the same bytes to one or two replicas at once, until one reply is final.

        A 202 is not: the receipt answers an attempt after the commit.
        """
        draw, digest = self._random, blake3.blake3(payload).hexdigest()
        if transfer := draw.choices((None, "slow", "cut", "corrupt"), (6, 1, 2, 1))[0]:
            upload = Upload(box_id, round_number, digest, time.monotonic(), transfer=transfer)
            if await self._send_irregular_upload(upload, base_version, payload):
                return
        for attempt in itertools.count():
            # A short first timeout drops the reply of an upload that may have been stored.
            timeout_s = draw.uniform(0.005, 0.04) if not attempt and draw.random() < 0.3 else 2.0
            urls = draw.choices(self._box_urls, k=draw.choice((1, 1, 2)))
            uploads = [Upload(box_id, round_number, digest, time.monotonic()) for _ in urls]
            await asyncio.gather(
                *(
                    self._put_update(url, upload, base_version, payload, timeout_s)
                    for url, upload in zip(urls, uploads, strict=True)
                )
            )
            if any(NO_REPLY < upload.status < 500 and upload.status != 202 for upload in uploads):
                return
            await asyncio.sleep(min(0.05 * attempt, 0.3))

    async def _send_irregular_upload(
        self, upload: Upload, base_version: int, payload: bytes
    ) -> bool:
        """Make the first attempt as `upload.transfer` says, and return whether it got a receipt."""
        url = self._random.choice(self._box_urls)
        offset = self._random.randrange(1, len(payload))
        if upload.transfer == "corrupt":
            payload = payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :]
        timeout_s = _BODY_PAUSE_S / 4 if upload.transfer == "cut" else 2.0
        await self._put_update(url, upload, base_version, payload, timeout_s, offset)
        if upload.transfer == "cut" and upload.status == NO_REPLY:
            await asyncio.sleep(0.05)  # for the replica to notice the closed connection
            now_s = time.monotonic()
            upload = Upload(upload.box_id, upload.round, upload.digest, now_s, transfer="resumed")
            await self._put_update(url, upload, base_version, payload, 2.0, offset)
        return upload.status == 200

    async def _put_update(
        self,
        url: str,
        upload: Upload,
        base_version: int,
        payload: bytes,
        timeout_s: float,
        offset: int = 0,
    ) -> None:
        """At `offset` a slow or cut transfer pauses, and a resumed one starts."""
        url += f"/v1/rounds/{upload.round}/updates/{upload.box_id}"
        headers = self._create_headers(upload.box_id)
        headers |= {"Mirabel-Digest": upload.digest, "Mirabel-Base-Version": str(base_version)}
        if self._random.random() < 0.7:  # the others wait for the commit, as boxes of 0.4.0 do
            headers["Mirabel-Deferred-Receipt"] = "1"
        if upload.transfer in ("slow", "cut"):
            headers["Content-Length"] = str(len(payload))
            body = self._generate_slow_body(url, upload, payload, offset)
        elif upload.transfer == "resumed":
            headers["Mirabel-Offset"] = str(offset)
            body = aiohttp.BytesPayload(payload[offset:])
        else:
            body = aiohttp.BytesPayload(payload)
        self._history.uploads.append(upload)
        with contextlib.suppress(*_HTTP_ERRORS):
            async with (
                asyncio.timeout(timeout_s),
                self._session.put(url, data=body, headers=headers) as r,
            ):
                upload.reply, upload.status = await r.json(), r.status
        upload.received_s = time.monotonic()

    async def _generate_slow_body(
        self, url: str, upload: Upload, payload: bytes, pause_offset: int
    ) -> AsyncIterator[bytes]:
        yield payload[:pause_offset]
        await asyncio.sleep(_BODY_PAUSE_S)
        status = await self._get_json(url)
        upload.was_spooled = bool(status) and status["state"] == "partial"
        yield payload[pause_offset:]

    async def _poll_status(self, node_id: str, sent_s: float) -> bool:
        status = await self._get_json(f"{self._urls[node_id]}/v1/status")
        # A replica that cannot check the credential omits `fleet`.
        if not (status and status["ready"] and status["fleet"]):
            return False
        fleet, pointer, now_s = status["fleet"], status["fleet"]["model"], time.monotonic()
        view = ReplicaView(
            node_id=node_id,
            sent_s=sent_s,
            received_s=now_s,
            round=fleet["round"],
            version=pointer["version"],
            digest=pointer["digest"],
            variant_digests=[item["digest"][:16] for item in pointer.get("variants", ())],
            stored_digests=[digest[:16] for digest in status["stored_models"]],
            remaining_s=fleet["remaining_s"],
        )
        self._history.replica_views.append(view)
        if view.round >= self.round or len(self._urls) == 1:
            self.round, self.version = view.round, view.version
            self.round_end_s = now_s + fleet["remaining_s"]
            self.leader_id = status["leader_id"] or self.leader_id
        return True

    async def _get_json(self, url: str) -> dict | list | None:
        headers = self._create_headers("operator")
        with contextlib.suppress(*_HTTP_ERRORS):
            async with self._session.get(url, headers=headers, timeout=_POLL_TIMEOUT) as reply:
                return await reply.json() if reply.status == 200 else None
        return None

    def _create_headers(self, name: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self._credentials[name].strip()}"}
