"""Take a backup of a running fleet, and prepare its coordinators to start from one."""

import contextlib
import logging
import re
import shutil
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from msgspec.structs import replace

from mirabel.cluster.backup_download import BackupDownload, TrackProgress, recover_index
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.coordinator_configs import read_coordinator_configs
from mirabel.cluster.drills import CLOCK_MIN_S, FleetHistory
from mirabel.cluster.intents import Intent, IntentLog
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import (
    OperatorClient,
    OperatorConfig,
    ReplicaUnavailableError,
    create_replica_client,
)
from mirabel.cluster.retired_keys import check_backup_keys, check_retired_keys, read_key_ids
from mirabel.cluster.superseded_keys import merge_superseded_keys
from mirabel.cluster.withdrawals import adopt_intents, apply_withdrawals
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import open_replacement, write_atomically
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.consensus.membership import bootstrap_replica
from mirabel.coordinator.fleet.access import (
    UNORDERED_GENERATION_MAX,
    compute_next_generation,
    get_generation_key,
)
from mirabel.coordinator.fleet.join_tokens import TOKENS_PREFIX
from mirabel.coordinator.fleet.registry import BoxEntry, BoxSnapshot
from mirabel.coordinator.protocol.archive import NewBlobs
from mirabel.coordinator.protocol.commits import format_time
from mirabel.coordinator.protocol.publishing import merge_tasks
from mirabel.coordinator.rounds.commands import CommandRefusedError
from mirabel.coordinator.storage.backup import (
    UNCONFIRMED_BACKUP_PATH,
    BackupIndex,
    BackupReader,
    UnconfirmedIndex,
)
from mirabel.learning.policy.policies import get_policy
from mirabel.security.credentials import (
    OPERATOR_NAME,
    VIEWER_NAME,
    AuthenticationError,
    Identity,
    Role,
    issue_credential,
    read_credential,
    read_secret,
    verify_credential,
)

logger = logging.getLogger(__name__)

BACKUP_FILE_NAME = "backup.zip"
_RESTORE_TABLE_PATTERN = re.compile(r"^\s*\[restore\].*?(?=^\s*\[|\Z)", re.MULTILINE | re.DOTALL)
CLOCK_SKEW_MAX_S = 86_400  # a clock that is further behind the backup's has not been set
UNCONFIRMED_INDEX_TIMEOUT_S = 60.0  # the replica may still be importing older files
# A larger number is a Unix time in milliseconds, and would exceed every later restore's default.
FIRST_VERSION_MAX = 10**12
_SINGLE_IDENTITIES: tuple[tuple[Role, str], ...] = (
    ("viewer", VIEWER_NAME),
    ("operator", OPERATOR_NAME),
)


def write_backup(client: OperatorClient, path: Path, track: TrackProgress = iter) -> BackupIndex:
    def fetch_index() -> BackupIndex:
        reply = client.send_with_failover("GET", "/v1/backup")
        index = msgspec.json.decode(reply, type=BackupIndex)
        client.record_withdrawals(index.head.withdrawals, index.head.command_count, is_current=True)
        return index

    return BackupDownload(client, "/v1/backup", fetch_index).write_archive(path, track)


def is_majority_lost(client: OperatorClient) -> bool:
    """Return whether some replica answers, and none is ready with no fault."""
    statuses = [
        item
        for item in client.get_statuses().values()
        if not isinstance(item, ReplicaUnavailableError)
    ]
    return bool(statuses) and not any(item.ready and not item.fault for item in statuses)


def write_unconfirmed_backup(
    layout: FleetLayout, path: Path, track: TrackProgress = iter
) -> BackupIndex:
    """Save the newest intact copy that any replica has. It needs the fleet's secret."""
    if path.exists():
        raise OperationError(f"{path} exists and may be newer, so choose another name")
    client = create_replica_client(layout)

    def fetch_index(url: str) -> UnconfirmedIndex | OperationError:
        try:
            reply = client.send_request(
                url, "POST", UNCONFIRMED_BACKUP_PATH, timeout_s=UNCONFIRMED_INDEX_TIMEOUT_S
            )
        except OperationError as error:
            return error
        return msgspec.json.decode(reply, type=UnconfirmedIndex)

    with ThreadPoolExecutor() as executor:
        results = list(executor.map(fetch_index, client.config.coordinator_urls))
    copies = [item for item in results if isinstance(item, UnconfirmedIndex)]
    if not copies:
        raise OperationError("; ".join(map(str, results)))
    newest = max(copies, key=lambda item: (item.index.head.sequence, item.revision))
    client.record_withdrawals(newest.index.head.withdrawals, newest.index.head.command_count)
    download = BackupDownload(
        client, UNCONFIRMED_BACKUP_PATH, lambda: newest.index, allows_earlier_version=True
    )
    return download.write_archive(path, track)


def import_records(layout: FleetLayout, other: FleetLayout, backup_file: Path) -> None:
    """Make `layout` restore the changes, finished or not, of commands that ran with `other`."""
    source, destination = other.operator_config_file, layout.operator_config_file
    for item in (other, layout):
        if not item.operator_config_file.is_file():
            raise InputError(f"{item.directory} has no operator/config.toml")
    config = next(iter(read_coordinator_configs(layout).values()))
    secret = read_secret(config.secret_file)
    check_retired_keys(layout, other)
    records, paths = ChangeRecords(destination), other.list_config_files("coordinator")
    retired_ids = records.read_retired_keys("secret").keys()
    is_older = bool(paths and retired_ids and retired_ids & read_key_ids(other, "secret"))
    credential_file = source.with_name("credential")
    try:
        if credential_file.exists() and not is_older:
            verify_credential(secret, read_credential(credential_file))
    except AuthenticationError as error:
        raise InputError(
            f"{other.directory} belongs to another fleet, since {error}; if one of the two has "
            "rotated the secret, restore in that one, without the other's operator/credential"
        ) from None
    with BackupReader(backup_file, config) as backup:
        history = FleetHistory(backup.index, records.read_boxes(), config.restored_version)
    restored_version = read_toml(paths[0], CoordinatorConfig).restored_version if paths else 0
    records.import_records(ChangeRecords(source), history, restored_version)
    log = IntentLog(destination)
    for intent in {*IntentLog(source).read_intents().values()} - {*log.read_intents().values()}:
        with log.record_intent(intent):
            pass


def prepare_restore(
    layout: FleetLayout,
    backup_file: Path,
    first_version: int | None,
    accepts_small_steps: bool = False,
) -> int:
    """Point each coordinator's configuration at a copy of the backup, and return the new version.

    Versions committed after the backup are unknown, and boxes may serve them. The default is the
    Unix time: a fleet commits less than one version a second, so that exceeds all of them, even
    after an earlier restore.
    """
    configs = read_coordinator_configs(layout)
    local_configs = [
        config
        for config in configs.values()
        if config.data_dir.resolve().is_relative_to(layout.directory.resolve())
    ]
    for config in local_configs:
        if any(config.data_dir.glob("*")):
            raise InputError(f"{config.data_dir} is not empty; stop the cluster and move it away")
    first_file, *other_files = (path.with_name(BACKUP_FILE_NAME) for path in configs)
    first_config = next(iter(configs.values()))
    with BackupReader(backup_file, first_config) as backup:
        backup.index = recover_index(backup.index)
        check_backup_keys(layout, backup.index)
        records = ChangeRecords(layout.operator_config_file)
        previous = max(
            records.read_restored_version(), *(x.restored_version for x in configs.values())
        )
        highest = max(previous, backup.index.highest_number)
        first_version = first_version or _choose_first_version(backup.index, highest)
        backup.check_first_version(first_version)
        if first_version <= previous:
            raise InputError(
                f"first_version = {first_version} must exceed that of the previous restore, "
                f"{previous}"
            )
        if 2 * highest <= FIRST_VERSION_MAX < first_version:
            raise InputError(
                f"first_version = {first_version} must be at most {FIRST_VERSION_MAX}; "
                "use the Unix time in seconds"
            )
        if not accepts_small_steps:
            _check_later_readers(first_config, records, backup.index)
        index = _merge_known_tasks(records, backup.index)
        intents = set(IntentLog(layout.operator_config_file).read_intents().values())
        index = _merge_identities(layout, first_config, records, intents, index)
        index = merge_superseded_keys(layout, index)
        index = _apply_box_intents(intents, index, first_version)
        index = _merge_join_tokens(records, index, max(previous, index.fleet_revision[0]))
        index = _merge_small_steps(first_config, records, index)
        adopt_intents(records, index.head, first_version)
        index = apply_withdrawals(records, backup, index, blobs := NewBlobs(first_version))
        index = replace(index, restored_at=format_time(datetime.now(UTC)))
        with open_replacement(first_file, mode=0o600) as file:
            backup.write_copy(file, index, blobs.contents)
    for path in other_files:
        with first_file.open("rb") as source, open_replacement(path, mode=0o600) as file:
            shutil.copyfileobj(source, file)
    records.write_restore(first_version)
    table = f'[restore]\nbackup_file = "{BACKUP_FILE_NAME}"\nfirst_version = {first_version}\n'
    for config_file in configs:
        # Editing the text preserves the operator's comments and the relative paths.
        text = _RESTORE_TABLE_PATTERN.sub("", config_file.read_text(encoding="utf-8-sig"))
        write_atomically(config_file, f"{text.rstrip()}\n\n{table}".encode())
    for config in local_configs:
        bootstrap_replica(config)
    for intent in sorted(intents, key=lambda item: item.command):
        needs_repeat = not intent.is_revocation and intent.role != "operator"
        logger.warning(
            "`%s` did not finish, so the earlier credential stays invalid%s",
            intent.command,
            "; repeat the command" * needs_repeat,
        )
    return first_version


def _choose_first_version(index: BackupIndex, highest_number: int) -> int:
    now_s = int(time.time())
    is_clock_set = now_s > max(CLOCK_MIN_S, index.created_at_s - CLOCK_SKEW_MAX_S)
    if is_clock_set and highest_number > 2 * now_s:  # from an earlier --first-version
        return highest_number + now_s
    if not is_clock_set or now_s <= index.highest_number:
        raise InputError(
            f"this machine's clock says {time.ctime(now_s)}, which is before the backup; set it, "
            "or pass a --first-version above every version and round that the fleet has had"
        )
    return now_s


def _merge_known_tasks(records: ChangeRecords, index: BackupIndex) -> BackupIndex:
    """Boxes may hold labels for tasks and classes that were published after the backup."""
    if (tasks := records.read_tasks()) in ((), index.model.tasks):
        return index
    try:
        known_tasks = merge_tasks(index.catalog.known_tasks, tasks)
    except CommandRefusedError:
        return index  # the record is older than a restore from another directory
    return replace(index, catalog=replace(index.catalog, known_tasks=known_tasks))


def _merge_join_tokens(
    records: ChangeRecords, index: BackupIndex, restored_version: int
) -> BackupIndex:
    """Disk images may have a token that was created after the backup, or revoked since.

    `restored_version` is that of the last known restore. A revocation with no version is recorded
    with it, so that a later restore does not take this one for an earlier event.
    """
    tokens = {TOKENS_PREFIX + key: item for key, item in records.read_tokens().items()}
    tokens |= index.join_tokens
    for token_id, version in records.read_token_revocations(restored_version).items():
        records.write_token_revocation(token_id, version)
        if (key := TOKENS_PREFIX + token_id) in tokens:
            tokens[key] = tokens[key].mark_revoked(version)
    return replace(index, join_tokens=tokens)


def _shares_small_steps(config: CoordinatorConfig, index: BackupIndex) -> bool:
    settings = get_policy(config.fleet.policy, config.fleet.policy_overrides).variants
    return settings.resolve_small_steps(index.head.shares_small_steps)


def _check_later_readers(
    config: CoordinatorConfig, records: ChangeRecords, index: BackupIndex
) -> None:
    """Refuse, like `rollback`, to give a later box a model that small steps may have followed."""
    was_on = (
        _shares_small_steps(config, index) or records.read_small_steps_time_s() > index.created_at_s
    )
    if not was_on or records.read_small_steps() is not False:
        return
    readers = [
        f"box {box_id}"
        for box_id, record in sorted(records.read_boxes().items())
        if record.generation and not record.entry.revoked
        if box_id not in index.boxes or index.boxes[box_id].revoked
    ]
    token_ids = {
        *records.read_tokens(),
        *(x.removeprefix(TOKENS_PREFIX) for x in index.join_tokens),
    }
    readers += (f"a box of join token {token_id}" for token_id in sorted(token_ids))
    if readers:
        raise InputError(
            f"steps of one or two boxes may have followed the backup, and {readers[0]} could "
            "derive them from its model; restore a later backup, or pass --accept-small-steps"
        )


def _merge_small_steps(
    config: CoordinatorConfig, records: ChangeRecords, index: BackupIndex
) -> BackupIndex:
    """The restored fleet shares small steps only if the backup and the directory both allow it."""
    head, recorded = index.head, records.read_small_steps()
    is_shared = _shares_small_steps(config, index)
    if recorded is False:
        has_steps = head.current.version > 1 if is_shared else head.has_earlier_small_steps
        head = replace(head, shares_small_steps=False, has_earlier_small_steps=has_steps)
    elif is_shared or recorded:
        logger.warning(
            "shares_small_steps is %s, as in the backup; `mirabel small-steps` changes it",
            "on" if is_shared else "off",
        )
    return replace(index, head=head)


def _merge_identities(
    layout: FleetLayout,
    config: CoordinatorConfig,
    records: ChangeRecords,
    intents: Collection[Intent],
    index: BackupIndex,
) -> BackupIndex:
    """Add the enrollments, revocations, tags and rotations that the fleet's directory records."""
    generations, boxes = dict(index.generations), dict(index.boxes)

    def advance_generation(role: Role, name: str, generation: int) -> None:
        if generation > generations.get(key := get_generation_key(role, name), 0):
            generations[key] = generation
            if role == "box":
                boxes[name] = boxes.get(name, BoxEntry()).mark_enrolled()

    for box_id, record in (snapshots := records.read_boxes()).items():
        key, entry = get_generation_key("box", box_id), boxes.get(box_id, BoxEntry())
        # A backup of release 0.3.0 has no revision, but its numbers show the restores before it.
        revision = max(
            index.fleet_revision, (min(record.fleet_revision[0], index.highest_number), 0)
        )
        if record.is_after(BoxSnapshot(generations.get(key, 0), entry, revision)):
            generations[key], boxes[box_id] = record.generation, record.entry
    for box_id, generation in records.read_box_generations().items():
        is_superseded = box_id in snapshots and generation == snapshots[box_id].generation
        if not is_superseded and generation > generations.get(get_generation_key("box", box_id), 0):
            advance_generation("box", box_id, generation)
            boxes[box_id] = replace(boxes[box_id], is_state_unknown=True)
    operator_file = read_toml(layout.operator_config_file, OperatorConfig).credential_file
    credential_files = [operator_file, *layout.directory.glob("*/*/credential")]
    secret = read_secret(config.secret_file)
    for path in credential_files:
        with contextlib.suppress(InputError, AuthenticationError):  # lost, or of a retired key
            identity = verify_credential(secret, read_credential(path))
            key = get_generation_key(identity.role, identity.name)
            known = generations.get(key, 0)
            if identity.role == "box":  # `boxes` lists it as never_reported
                entry = boxes.setdefault(identity.name, BoxEntry())
                if entry.is_state_unknown and identity.generation == known:
                    boxes[identity.name] = entry.mark_enrolled()  # `revoke` issues no credential
                if entry.restored_version:  # the file may precede that restore
                    continue
            if max(known, identity.generation) > UNORDERED_GENERATION_MAX or not known:
                advance_generation(identity.role, identity.name, identity.generation)
            elif identity.role == "operator" and identity.generation:
                generations[key] = identity.generation  # a box may have been revoked since
    for role, name in _SINGLE_IDENTITIES:
        key = get_generation_key(role, name)
        saved, merged = index.generations.get(key, 0), generations.get(key, 0)
        recorded = max(records.read_generation(role), merged if merged != saved else 0)
        if index.fleet_revision[0] > config.restored_version and saved < recorded:
            # After a restore from another directory, either credential may be the replaced one.
            records.write_generation(role, recorded + 1)
        advance_generation(role, name, records.read_generation(role))
        if Intent(role, name) in intents:
            generations[key] = compute_next_generation(generations.get(key, 0))
        if role == "operator" and generations.get(key, 0) != merged:
            credential = issue_credential(secret, Identity(role, name, generations[key]))
            write_atomically(operator_file, f"{credential}\n".encode(), mode=0o600)
    generations = {key: generation for key, generation in generations.items() if generation}
    return replace(index, generations=generations, boxes=boxes)


def _apply_box_intents(
    intents: Collection[Intent], index: BackupIndex, first_version: int
) -> BackupIndex:
    """Invalidate each box's credential that an unresolved command may have replaced."""
    generations, boxes = dict(index.generations), dict(index.boxes)
    for intent in intents:
        if intent.role == "box":
            key, entry = get_generation_key("box", intent.name), boxes.get(intent.name, BoxEntry())
            generations[key] = compute_next_generation(generations.get(key, 0))
            entry = entry.mark_revoked() if intent.is_revocation else entry
            boxes[intent.name] = replace(entry, restored_version=first_version)
    return replace(index, generations=generations, boxes=boxes)
