"""Write one node's files, and enroll or revoke a box of a running fleet."""

import logging
import os
import re
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import tomli_w

from mirabel.box.config import BoxConfig
from mirabel.cluster.change_records import ChangeRecords
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient, validate_box_id
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import create_directory, write_atomically
from mirabel.common.toml_files import encode_toml, read_toml
from mirabel.coordinator.config import TlsSettings
from mirabel.security.credentials import read_key_file
from mirabel.security.label_credentials import generate_label_credential

logger = logging.getLogger(__name__)

BOX_TEMPLATE_NAME = "box-template.toml"
CA_FILE = Path("ca.pem")
CREDENTIAL_FILE = Path("credential")
LABEL_CREDENTIAL_FILE = Path("label-credential")
PRIVATE_MODE = 0o600
ID_COUNT_MAX = 100_000
_THREAD_COUNT = 16
TLS_FILES = TlsSettings(CA_FILE, certificate_file=Path("certificate.pem"), key_file=Path("key.pem"))
_UNKNOWN_BOX_MESSAGE = (
    "no box with that id was enrolled, has reported or has files in the fleet's directory; "
    "check the id"
)
_REPLICA_ID_PATTERN = re.compile(r"(coordinator|gateway)-[0-9]+")
_FLOOR_LINE_PATTERN = re.compile(r"^[ \t]*version_floor_file\s*=.*\n", re.MULTILINE)


def write_node_files(config_file: Path, config: msgspec.Struct, files: dict[Path, bytes]) -> None:
    """Write `files` beside `config_file`, and then the configuration that refers to them."""
    create_directory(config_file.parent)
    for name, content in files.items():
        write_atomically(config_file.parent / name, content, mode=PRIVATE_MODE)
    write_atomically(config_file, encode_toml(config))


def write_box_files(config_file: Path, config: BoxConfig, files: dict[Path, bytes]) -> None:
    """Give the box a label credential of its own, unless `config` names one."""
    if config.server.label_credential_file is None:
        server = msgspec.structs.replace(config.server, label_credential_file=LABEL_CREDENTIAL_FILE)
        config = msgspec.structs.replace(config, server=server)
        files = files | {LABEL_CREDENTIAL_FILE: generate_label_credential()}
    write_node_files(config_file, config, files)


def locate_floor_file(record_root: Path, box_id: str) -> Path:
    return record_root / f"{box_id}.floor"


def check_record_directory(record_root: Path, data_directory: Path) -> None:
    if record_root.resolve().is_relative_to(data_directory.resolve()):
        raise InputError(f"--second-record-dir {record_root} must be outside {data_directory}")


def enroll_and_write_files(
    client: OperatorClient,
    box_id: str,
    directory: Path | None,
    record_root: Path | None = None,
    tags: Sequence[str] = (),
) -> Path:
    """Issue a credential for `box_id`, and return the path of its configuration file.

    If the box already has a configuration in `directory`, only its credential and `CA_FILE` are
    replaced, and with `record_root` its `version_floor_file`.
    """
    check_enrolled_id(box_id)
    config_file = _locate_config_file(client, box_id)
    if directory is not None:
        config_file = directory / config_file.name
    # The files are prepared first, because enrollment invalidates the box's current credential.
    if not config_file.exists():
        _copy_template(
            client.config_file.absolute().with_name(BOX_TEMPLATE_NAME), box_id, config_file
        )
    config = read_toml(config_file, BoxConfig)
    if config.id != box_id:
        raise InputError(f"{config_file}: id = {config.id!r}, expected {box_id!r}")
    if record_root is not None:
        check_record_directory(record_root, config.data_dir)
        _set_floor_file(config_file, locate_floor_file(record_root.absolute(), box_id))
    credential = client.enroll_box(box_id, tags).credential
    write_atomically(config.credential_file, f"{credential}\n".encode(), mode=PRIVATE_MODE)
    _update_ca_file(client, config_file, config)
    return config_file


def collect_box_ids(box_ids: Sequence[str], ids_file: Path | None) -> list[str]:
    """Return each id once, or raise before any box is enrolled."""
    lines = read_key_file(ids_file).splitlines() if ids_file else []
    box_ids = list(dict.fromkeys([*box_ids, *filter(None, map(str.strip, lines))]))
    if not 0 < len(box_ids) <= ID_COUNT_MAX:
        raise InputError(f"expected 1 to {ID_COUNT_MAX} ids, as arguments or in --ids-file")
    for box_id in box_ids:
        check_enrolled_id(box_id)
    return box_ids


def enroll_concurrently(
    enroll_box: Callable[[str], Path], box_ids: Sequence[str]
) -> Iterator[tuple[str, Path]]:
    """Yield every box that succeeds, in order. After a failure, start no other, and raise."""
    errors: dict[str, Exception] = {}

    def try_enrollment(box_id: str) -> Path | None:
        try:
            return None if errors else enroll_box(box_id)
        except (InputError, OperationError, OSError) as error:
            errors[box_id] = error
            return None

    enrolled_count = 0
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        for box_id, path in zip(box_ids, executor.map(try_enrollment, box_ids), strict=True):
            if path is not None:
                enrolled_count += 1
                yield box_id, path
    for box_id, error in errors.items():
        if len(box_ids) == 1:
            raise error
        raise OperationError(f"enrolled {enrolled_count} of {len(box_ids)} ids; {box_id}: {error}")


def has_small_steps(client: OperatorClient) -> bool:
    state = client.read_small_steps()
    return state.shares_small_steps or state.has_small_steps


def find_small_step_reader(client: OperatorClient, box_ids: Sequence[str]) -> str | None:
    """Return a box to which `enroll` would give new access to steps of one or two boxes."""
    layout = FleetLayout(client.config_file.absolute().parent.parent)
    for box_id in box_ids if has_small_steps(client) else ():
        snapshot = client.read_box_snapshot(box_id)
        has_credential = snapshot.generation or layout.get_config_file(box_id).exists()
        if snapshot.entry.revoked or not has_credential:
            return box_id
    return None


def revoke_and_check_id(client: OperatorClient, box_id: str) -> None:
    """Revoke `box_id`, and then raise `OperationError` if nothing shows that such a box exists.

    An unknown id is revoked anyway, because it may be a stolen box that has long been offline.
    """
    client.revoke_box(box_id)  # before any read, so that its intent is recorded in an outage
    try:
        is_known = _is_known_box(client, box_id)
    except OperationError as error:
        logger.warning("Cannot check whether a box has the id %s: %s", box_id, error)
        return
    if not is_known:
        raise OperationError(f"revoked {box_id}, but {_UNKNOWN_BOX_MESSAGE}")


def tag_known_box(client: OperatorClient, box_id: str, tags: Sequence[str]) -> dict[str, str]:
    if not _is_known_box(client, box_id):
        raise InputError(f"cannot tag {box_id}: {_UNKNOWN_BOX_MESSAGE}")
    return client.tag_box(box_id, tags)


def check_enrolled_id(box_id: str) -> None:
    if _REPLICA_ID_PATTERN.fullmatch(validate_box_id(box_id)):
        raise InputError(
            f"box id {box_id!r} is reserved for a coordinator or a gateway; choose another id"
        )


def _is_known_box(client: OperatorClient, box_id: str) -> bool:
    """Coordinators have no record of a box that `init` created until it reports."""
    return (
        client.was_box_enrolled(box_id)
        or _locate_config_file(client, box_id).exists()
        or FleetLayout(client.config_file.absolute().parent.parent).has_gateway(box_id)
        or client.explain_box(box_id).last_report_age_s is not None
    )


def _locate_config_file(client: OperatorClient, box_id: str) -> Path:
    layout = FleetLayout(client.config_file.absolute().parent.parent)
    config_file = layout.get_config_file(box_id)
    if config_file.exists() and not _REPLICA_ID_PATTERN.fullmatch(box_id):
        return config_file
    return layout.directory / "enrolled" / box_id / config_file.name


def _update_ca_file(client: OperatorClient, config_file: Path, config: BoxConfig) -> None:
    """Copy the fleet's authority, unless another is configured, and record the copy's path."""
    operator_directory = client.config_file.absolute().parent
    ca_file, source_file = config_file.parent / CA_FILE, operator_directory / CA_FILE
    if not (config.ca_file and config.ca_file.resolve() == ca_file.resolve()):
        return
    try:
        template = read_toml(operator_directory / BOX_TEMPLATE_NAME, BoxConfig)
        if all(
            path and source_file.samefile(path)
            for path in (template.ca_file, client.config.ca_file)
        ):
            content = source_file.read_bytes()
            # `operator_directory` may be a copy from before another authority was added.
            if not (ca_file.exists() and content.strip() in ca_file.read_bytes()):
                write_atomically(ca_file, content, mode=PRIVATE_MODE)
            ChangeRecords(client.config_file).write_ca_file(ca_file)
    except (InputError, OperationError, OSError) as error:  # the enrollment has succeeded
        logger.warning("`rotate authority` will not update %s: %s", ca_file, error)


def _set_floor_file(config_file: Path, floor_file: Path) -> None:
    """Edit the text, which preserves the operator's comments and the relative paths."""
    text = _FLOOR_LINE_PATTERN.sub("", config_file.read_text(encoding="utf-8-sig"))
    line = tomli_w.dumps({"version_floor_file": str(floor_file)})
    write_atomically(config_file, (line + text).encode())


def _copy_template(template_file: Path, box_id: str, config_file: Path) -> None:
    template = read_toml(template_file, BoxConfig)
    floor_file = template.version_floor_file

    def keep_relative(path: Path) -> Path:
        is_relative = path.is_relative_to(template_file.parent)
        return Path(os.path.relpath(path, template_file.parent)) if is_relative else path

    config = msgspec.structs.replace(
        template,
        id=box_id,
        data_dir=keep_relative(template.data_dir.with_name(box_id)),
        version_floor_file=floor_file
        and keep_relative(locate_floor_file(floor_file.parent, box_id)),
        credential_file=CREDENTIAL_FILE,
        ca_file=CA_FILE if template.ca_file else None,
        seed=zlib.crc32(box_id.encode()),
    )
    files = {CA_FILE: template.ca_file.read_bytes()} if template.ca_file else {}
    write_box_files(config_file, config, files)
