"""Protocol bugs that the simulation must catch. Each edits the source of one product function."""

import contextlib
import inspect
import textwrap

from mirabel.coordinator.protocol import inventory, quorum, recovery, summation
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.head import HeadStore
from mirabel.coordinator.protocol.operations import Operations
from mirabel.coordinator.protocol.receipts import ReceiptRegister
from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.coordinator.protocol.recovery import Recovery
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.protocol.rounds import Rounds
from mirabel.coordinator.storage.upload_log import UploadLog
from tests.support.protocol_simulation.checker import ViolationError
from tests.support.protocol_simulation.runs import create_seeded_world
from tests.support.protocol_simulation.world import World

# The function's owner, its name, a part of its source, and the replacement for that part.
PLANTED_BUGS = {
    "receipt_after_one_copy": (
        Replica,
        "store_upload",
        "write_majority(",
        "call(self.replicas.own_id, ",
    ),
    "receipt_before_fsync": (
        UploadLog,
        "append_upload",
        "error := await asyncio.shield(append.result)",
        "error := None",
    ),
    "append_ignores_fence": (UploadLog, "append_upload", "<= self.fenced_round", "< 0"),
    "fence_ignores_queued_appends": (UploadLog, "fence_round", "self._pending.values()", "()"),
    "boot_trusts_page_cache": (
        UploadLog,
        "load_files",
        "self._disk.sync_files(self._disk.list_files())",
        "pass",
    ),
    "close_ignores_registered_digest": (
        inventory,
        "_merge_replies",
        'registered.get(entry.box_id, "")',
        "''",
    ),
    "commit_omits_lost_update": (
        Rounds,
        "_aggregate_uploads",
        "bool(inventory.lost_box_ids) and",
        "False and",
    ),
    "receipt_ignores_seal": (
        ReceiptRegister,
        "_apply_batch",
        "= batch.is_seal",
        "= batch.is_seal and self._round_to_seal == round_number",
    ),
    "variant_is_not_retained": (StoredVersion, "list_keys", "self.models.values()", "[self]"),
    "commit_precedes_variants": (
        Operations,
        "_commit_version",
        "replicate_blobs(blobs)",
        "replicate_blobs(NewBlobs(1))",
    ),
    "every_holder_sums": (
        summation,
        "_assign_uploads",
        "assignments[replica_id].append(entry.box_id)",
        "[assignments[holder].append(entry.box_id) for holder in holders]",
    ),
    "commit_omits_unreadable_update": (
        Rounds,
        "_aggregate_uploads",
        "not all(item.every_replica_answered for item in failed)",
        "False",
    ),
    "commit_with_one_copy": (
        Archive,
        "replicate_blobs",
        "self._replicas.write_majority(StoreBlob(key), content, linger_s=STORE_LINGER_S)",
        "self._replicas.call(self._replicas.own_id, StoreBlob(key), content)",
    ),
    "stale_leader_overwrites": (
        HeadStore,
        "swap_head",
        "value = msgspec.json.encode(head)",
        "value = msgspec.json.encode(head); _, expected_revision = await self.read_head()",
    ),
    "recovery_skips_uploads": (Recovery, "_find_missing", "reply.entries", "()"),
    "recovery_skips_blobs": (Recovery, "_find_missing", "reply.blobs", "()"),
    "recovery_trusts_recovering_peers": (Recovery, "recover_data", "reply.ready", "True"),
    "recovery_counts_restarted_peers": (
        Recovery,
        "recover_data",
        "reply.boot_id == first_replies[replica_id].boot_id",
        "True",
    ),
    "recovery_skips_at_first_failure": (
        Recovery,
        "_check_unreadable",
        "boot_ids <= self._failed_boot_ids[item]",
        "True",
    ),
    "superseded_acknowledgement_counts": (
        quorum,
        "remove_superseded",
        "other.incarnations.get(replica_id, 0)",
        "0",
    ),
    "incarnation_repeats": (
        recovery,
        "begin_incarnation",
        "incarnations.get(replica_id, 0) + 1",
        "1",
    ),
}

# These need a rare pair of faults, so the search uses only this replica count and these kinds.
FOCUSED_SEARCHES = {
    # An upload must be stored and registered between the fence and the seal.
    "append_ignores_fence": (3, ["partition"], "Fence reply"),
    "commit_omits_lost_update": (3, ["damaged_trusted_disk"]),
    "receipt_ignores_seal": (3, ["damaged_trusted_disk", "pause"]),
    "commit_omits_unreadable_update": (3, ["corrupt_file", "kill"]),
    "superseded_acknowledgement_counts": (3, ["empty_disk"]),
    "incarnation_repeats": (3, ["empty_disk"]),
    "recovery_trusts_recovering_peers": (5, ["empty_disk", "partition"]),
    "recovery_counts_restarted_peers": (5, ["successive_empty_disks"], "Recover request"),
    "recovery_skips_at_first_failure": (5, ["successive_empty_disks"], "ReadUpload request"),
}


def find_first_violation(bug, seed_count):
    """Return the first seed that exposes `bug`, with the violation, or `None`."""
    focus = FOCUSED_SEARCHES.get(bug)
    with plant_bug(bug):
        for seed in range(seed_count):
            try:
                (World(seed, *focus) if focus else create_seeded_world(seed)).run()
            except ViolationError as error:
                violation = f"caught at seed {seed}: {error}"
                break
        else:
            return None
    if focus:  # no other test runs this world, whose violation must come from the bug
        World(seed, *focus).run()
    return violation


@contextlib.contextmanager
def plant_bug(name):
    owner, function_name, original, replacement = PLANTED_BUGS[name]
    function = getattr(owner, function_name)
    source = textwrap.dedent(inspect.getsource(function))
    if original not in source:
        raise ValueError(f"{function_name} no longer contains {original!r}")
    definitions = {}
    exec(source.replace(original, replacement), function.__globals__, definitions)
    original_code, function.__code__ = function.__code__, definitions[function_name].__code__
    try:
        yield
    finally:
        function.__code__ = original_code
