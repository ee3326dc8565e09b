"""Write one node's files, and enroll or revoke a box of a running fleet."""

import os
import zlib
from pathlib import Path

import msgspec

from mirabel.box.config import BoxConfig
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient, validate_box_id
from mirabel.common.errors import InputError, OperationError
from mirabel.common.files import create_directory, write_atomically
from mirabel.common.toml_files import encode_toml, read_toml

BOX_TEMPLATE_NAME = "box-template.toml"
CA_FILE = Path("ca.pem")
CREDENTIAL_FILE = Path("credential")
PRIVATE_MODE = 0o600


def write_node_files(config_file: Path, config: msgspec.Struct, files: dict[Path, bytes]) -> None:
    """Write `files` beside `config_file`, and then the configuration that refers to them."""
    create_directory(config_file.parent)
    for name, content in files.items():
        write_atomically(config_file.parent / name, content, mode=PRIVATE_MODE)
    write_atomically(config_file, encode_toml(config))


def enroll_and_write_files(client: OperatorClient, box_id: str, directory: Path | None) -> Path:
    """Issue a credential for `box_id`, and return the path of its configuration file.

    If the box already has a configuration in `directory`, only its credential is replaced.
    """
    config_file = _locate_config_file(client, validate_box_id(box_id))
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
    credential = client.enroll_box(box_id).credential
    write_atomically(config.credential_file, f"{credential}\n".encode(), mode=PRIVATE_MODE)
    return config_file


def revoke_and_check_id(client: OperatorClient, box_id: str) -> None:
    """Revoke `box_id`, and then raise `OperationError` if nothing shows that such a box exists.

    Coordinators have no record of the boxes that `init` created. An unknown id is revoked anyway,
    because it may be a stolen box that has been offline for a long time.
    """
    was_enrolled = client.read_box_revision(box_id) != 0
    client.revoke_box(box_id)
    if was_enrolled or _locate_config_file(client, box_id).exists():
        return
    if client.explain_box(box_id).last_report_age_s is None:
        raise OperationError(
            f"revoked {box_id}, but no box with that id was enrolled, has reported or has files "
            "in the fleet's directory; check the id"
        )


def _locate_config_file(client: OperatorClient, box_id: str) -> Path:
    layout = FleetLayout(client.config_file.absolute().parent.parent)
    config_file = layout.get_config_file(box_id)
    if config_file.exists():
        return config_file
    return layout.directory / "enrolled" / box_id / config_file.name


def _copy_template(template_file: Path, box_id: str, config_file: Path) -> None:
    template = read_toml(template_file, BoxConfig)
    data_dir = template.data_dir.with_name(box_id)
    if data_dir.is_relative_to(template_file.parent):
        data_dir = Path(os.path.relpath(data_dir, template_file.parent))
    config = msgspec.structs.replace(
        template,
        id=box_id,
        data_dir=data_dir,
        credential_file=CREDENTIAL_FILE,
        ca_file=CA_FILE if template.ca_file else None,
        seed=zlib.crc32(box_id.encode()),
    )
    files = {CA_FILE: template.ca_file.read_bytes()} if template.ca_file else {}
    write_node_files(config_file, config, files)
