"""P2 and P4, checked from the disks' contents, the metadata store's writes and the receipts."""

from collections import Counter

import msgspec

from mirabel.common.files import compute_digest
from mirabel.coordinator.fleet.access import get_generation_key
from mirabel.coordinator.protocol.records import Catalog, Head
from mirabel.wire.manifest import Manifest, RejectedUpdate


class ViolationError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise ViolationError(message)


class Checker:
    def __init__(self, machines):
        self._machines = machines
        self._rejection_reasons = ["validation_failed"]
        self.head = None
        self.manifests = {}
        self.receipts = {}  # the payload, by round and box
        self._refused_entries = set()
        self._counted_digests = set()
        self._committed_keys = {}
        self.entries = {}  # of every update, by digest
        self.accepted = set()  # each round and box that got 202 after the last fault
        self._due_box_ids = {}  # by the head's sequence: accepted before its first close began

    def observe_acceptance(self, entry, is_healed):
        key = (entry.round, entry.box_id)
        if sum((item.round, item.box_id) == key for item in self.entries.values()) == 1:
            count = sum(entry.digest in machine.spooled_digests for machine in self._machines)
            require(
                count > len(self._machines) // 2 or entry.round < self.head.round,
                f"an update of {entry.box_id} was accepted after {count} copies",
            )
        if is_healed:
            self.accepted.add(key)

    def observe_close(self, head):
        box_ids = {box_id for round_number, box_id in self.accepted if round_number == head.round}
        self._due_box_ids.setdefault(head.sequence, box_ids)

    def observe_refusal(self, entry):
        self._refused_entries.add(entry)
        self._check_refusal(entry)

    def observe_receipt(self, round_number, box_id, payload):
        first_payload = self.receipts.setdefault((round_number, box_id), payload)
        require(first_payload == payload, f"{box_id} has two receipts in round {round_number}")
        self._check_receipt(round_number, box_id, payload)

    def observe_head(self, value, entries):
        previous, head = self.head, msgspec.json.decode(value, type=Head)
        self.head = head
        catalog = msgspec.json.decode(self._read_blob(head.catalog), type=Catalog)
        self._committed_keys = [head.catalog, *catalog.list_keys()]
        require(catalog.versions[-1] == head.current, "the catalog ends with another version")
        rounds = [key.round for key in catalog.manifests]
        for item in reversed(catalog.histories):
            rounds[:0] = msgspec.msgpack.decode(self._read_blob(item.key))[1]
        require(rounds == list(range(1, head.round)), "the catalog lacks a round's manifest")
        if previous is not None:
            require(
                head.sequence == previous.sequence + 1, "a head replaced one that it never read"
            )
            require(head.round >= previous.round, "the round fell")
            version = previous.current
            for round_number in range(previous.round, head.round):
                key = catalog.find_manifest(round_number)
                manifest = msgspec.json.decode(self._read_blob(key), type=Manifest)
                is_command = (manifest.reason or "").startswith(("rollback", "publish", "promote"))
                require(is_command or not previous.frozen, "a round closed while frozen")
                version = self._check_manifest(manifest, version, catalog)
                self._check_updates(manifest, entries, previous)
                self.manifests[round_number] = manifest
            require(version == head.current, "the version changed without a manifest")
        self.check_state()

    def check_state(self):
        """Whatever is promised must be durable on a majority. A disk that was lost counts as a
        copy until its replica has recovered, so a recovery that misses something is caught."""
        for key in self._committed_keys:
            self._require_majority(
                key.file_name, lambda machine, key=key: key.file_name in machine.blob_disk.durable
            )
        for (round_number, box_id), payload in self.receipts.items():
            self._check_receipt(round_number, box_id, payload)
        for entry in self._refused_entries:
            self._check_refusal(entry)

    def has_converged(self):
        expected = {key.file_name for key in self._committed_keys}
        # The blobs of an attempt to close the open round stay until that round is decided.
        return all(
            {
                name
                for name in machine.blob_disk.cached
                if name in expected or int(name.split("-")[0]) < self.head.round
            }
            == expected
            for machine in self._machines
        )

    def _check_manifest(self, manifest, base, catalog):
        counts = Counter(item.box_id for item in (*manifest.updates, *manifest.rejected))
        require(set(counts.values()) <= {1}, f"round {manifest.round} lists a box twice")
        require(manifest.base_version == base.version, f"round {manifest.round} has another base")
        if manifest.status == "skipped":
            require(manifest.version == base.version, "a skip changed the version")
            return base
        require(manifest.version == base.version + 1, "a version number was reused or skipped")
        stored = catalog.find_version(manifest.version)
        digests = {0: manifest.model_digest}
        digests |= {item.variant: item.model_digest for item in manifest.variants}
        actual = {variant: item.model.digest for variant, item in stored.models.items()}
        require(actual == digests, "the manifest names other models")
        keys = {item.model for item in stored.models.values()}
        require(keys <= set(self._committed_keys), "a model is not retained")
        if manifest.reason is None:
            require(
                {update.variant for update in manifest.updates} <= digests.keys(),
                "an update was counted in a variant that the version lacks",
            )
            for variant, item in stored.models.items():
                self._check_model(manifest, base, variant, item.model)
        return stored

    def _check_updates(self, manifest, entries, previous):
        for item in manifest.updates:
            entry = entries.get(get_generation_key("box", item.box_id))
            require(
                self.entries[item.digest].generation == (int(entry.value) if entry else 0),
                f"round {manifest.round} counts a revoked update of {item.box_id}",
            )
            require(item.digest not in self._counted_digests, f"{item.box_id} counts twice")
            self._counted_digests.add(item.digest)
        listed = {item.box_id for item in (*manifest.updates, *manifest.rejected)}
        missing = self._due_box_ids.get(previous.sequence, set()) - listed
        require(
            not missing or manifest.round != previous.round,
            f"round {manifest.round} omits the accepted updates of {sorted(missing)}",
        )

    def _check_model(self, manifest, base, variant, key):
        name = f"variant {variant} of round {manifest.round}"
        parent_digest = base.models.get(variant, base).model.digest
        digests = [item.digest for item in manifest.updates if item.variant == variant]
        expected = sorted(item for item in digests for _ in range(self.entries[item].summary[0]))
        if not expected:
            require(key.digest == parent_digest, f"{name} changed without an update")
            return
        model = msgspec.json.decode(self._read_blob(key))
        require(model["base"] == parent_digest, f"{name} was built on another base")
        require(sorted(model["sum"]) == expected, f"{name} is not the sum of its updates")

    def _check_receipt(self, round_number, box_id, payload):
        name = f"the update of {box_id} in round {round_number}"
        manifest = self.manifests.get(round_number)
        require(manifest is not None, f"{name} has a receipt before its round is decided")
        if manifest.status == "skipped" or any(
            RejectedUpdate(box_id, reason, compute_digest(payload)) in manifest.rejected
            for reason in self._rejection_reasons
        ):
            listed = [(item.box_id, item.digest) for item in manifest.rejected]
            require((box_id, compute_digest(payload)) in listed, f"{name} is not in the manifest")
        else:
            counted = [(item.box_id, item.digest) for item in manifest.updates]
            require((box_id, compute_digest(payload)) in counted, f"{name} was not counted")

    def _check_refusal(self, entry):
        if manifest := self.manifests.get(entry.round):
            require(
                all(item.digest != entry.digest for item in manifest.updates),
                f"a refused update of {entry.box_id} was counted in round {entry.round}",
            )

    def _require_majority(self, name, has_copy):
        count = sum(machine.has_lost_data or has_copy(machine) for machine in self._machines)
        require(count > len(self._machines) // 2, f"{name} has only {count} durable copies")

    def _read_blob(self, key):
        for machine in self._machines:
            content = machine.blob_disk.durable.get(key.file_name, b"")
            if compute_digest(content) == key.digest:
                return content
        raise ViolationError(f"{key.file_name} is committed, but no disk has it")
