"""Protocol bugs that the simulation must catch. Each edits the source of one product function."""

import contextlib
import inspect
import textwrap

from mirabel.coordinator.fleet.box_commands import BoxCommands
from mirabel.coordinator.protocol import quorum, recovery, summation, uploads
from mirabel.coordinator.protocol.archive import Archive
from mirabel.coordinator.protocol.head import HeadStore
from mirabel.coordinator.protocol.operations import Operations
from mirabel.coordinator.protocol.records import StoredVersion
from mirabel.coordinator.protocol.recovery import Recovery
from mirabel.coordinator.protocol.replica import Replica
from mirabel.coordinator.protocol.revocations import Revocations
from mirabel.coordinator.protocol.stable_step import StableStep
from mirabel.coordinator.protocol.upload_sync import UploadSync
from mirabel.coordinator.storage.blobs import BlobStore
from tests.support.protocol_simulation.checker import ViolationError
from tests.support.protocol_simulation.runs import create_seeded_world
from tests.support.protocol_simulation.world import World

# The function's owner, its name, a part of its source, and the replacement for that part.
PLANTED_BUGS = {
    "receipt_before_commit": (
        Replica,
        "check_upload",
        "    return True",
        "    return self.find_valid_upload(round_number, box_id) is None",
    ),
    "receipt_for_another_update": (Replica, "check_upload", "!= digest", "is None"),
    "refused_update_counts": (
        Replica,
        "check_upload",
        "base_version != head.current.version",
        "self.find_valid_upload(round_number, box_id)",
    ),
    "accepted_with_one_copy": (
        UploadSync,
        "forward_upload",
        "if (held := ",
        "if (held := None) and (",
    ),
    "close_ignores_revocations": (Revocations, "is_valid", "return", "return True or"),
    "close_trusts_cached_revocations": (
        Revocations,
        "read_guard",
        "await self.generations.refresh_cache()",
        "pass",
    ),
    "close_excludes_new_credential": (Revocations, "confirm_exclusions", "if not", "if False and"),
    "swap_ignores_revocations": (HeadStore, "swap_head", ", **(guard or {})", ""),
    "revocation_leaves_no_marker": (
        BoxCommands,
        "_run_command",
        "if new.entry.revoked",
        "if False",
    ),
    "sum_takes_damaged_copy": (uploads, "read_verified", "!= upload.entry.digest", "is None"),
    "sum_omits_unreadable_update": (summation, "sum_uploads", "None if unreadable else ", ""),
    "sum_ignores_residuals": (summation, "sum_uploads", "reduction[1]", "[]"),
    "close_reuses_another_stable_sum": (
        StableStep,
        "find_total",
        "target.coefficients == self.coefficients and has_entries",
        "True",
    ),
    "boot_trusts_page_cache": (BlobStore, "load_files", "self._disk.sync_files(", "list("),
    "variant_is_not_retained": (StoredVersion, "list_keys", "self.models.values()", "[self]"),
    "commit_precedes_variants": (
        Operations,
        "_commit_version",
        "replicate_blobs(blobs)",
        "replicate_blobs(NewBlobs(1))",
    ),
    "commit_with_one_copy": (
        Archive,
        "replicate_blobs",
        "self._replicas.write_majority(requests[key], content, linger_s=STORE_LINGER_S)",
        "self._replicas.call(self._replicas.own_id, StoreBlob(key), content)",
    ),
    "stale_leader_overwrites": (
        HeadStore,
        "swap_head",
        "entries = {",
        "_, expected_revision = await self.read_head(); entries = {",
    ),
    "recovery_skips_blobs": (Recovery, "_find_missing", "reply.blobs", "()"),
    "recovery_counts_unverified_copies": [
        (Recovery, "recover_data", "self._blobs.has_unverified_blobs", "False"),
        (
            Recovery,
            "_find_missing",
            "return holders",
            "return {key: ids for key, ids in holders.items() if len(ids) < 2}",
        ),
    ],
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
    "sum_omits_unreadable_update": (3, ["corrupt_file"]),
    "sum_takes_damaged_copy": (3, ["corrupt_file"]),
    "swap_ignores_revocations": (3, ["pause"], "swap request"),
    "revocation_leaves_no_marker": (3, ["pause"], "swap request"),
    "superseded_acknowledgement_counts": (3, ["empty_disk"]),
    "recovery_counts_unverified_copies": (3, ["damage_then_empty_disks"]),
    "incarnation_repeats": (3, ["empty_disk"]),
    "recovery_trusts_recovering_peers": (5, ["empty_disk", "partition"]),
    "recovery_counts_restarted_peers": (5, ["successive_empty_disks"], "Recover request"),
    "recovery_skips_at_first_failure": (5, ["successive_empty_disks"], "ReadBlob request"),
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
    edits = PLANTED_BUGS[name]
    with contextlib.ExitStack() as stack:
        for edit in edits if isinstance(edits, list) else [edits]:
            stack.enter_context(_edit_function(*edit))
        yield


@contextlib.contextmanager
def _edit_function(owner, function_name, original, replacement):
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
