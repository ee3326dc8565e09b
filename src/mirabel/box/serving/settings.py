"""The `[server]` table of a box's configuration file. docs/box-api.md lists the limits."""

from pathlib import Path

from mirabel.box.storage.frames import FrameSettings
from mirabel.common.structs import PositiveFloat, PositiveInt, Settings


# A file omits the defaults, so a box of the previous release can read it despite a new key.
class ServerSettings(Settings, frozen=True, omit_defaults=True):
    # With both files the listener speaks TLS. An address other than loopback requires them, unless
    # `allow_plaintext` is set.
    certificate_file: Path | None = None
    key_file: Path | None = None
    allow_plaintext: bool = False
    # Labels train the fleet. On an address other than loopback they need the bearer token in this
    # file, unless `allow_anonymous_labels` is set for a network that only trusted clients reach.
    label_credential_file: Path | None = None
    allow_anonymous_labels: bool = False
    # Lets a label name its frame by any request id, not only by a token or a UUID. Off by default:
    # if an id repeats, its label can train another frame. Turn it on where the labels' source never
    # sees the answers and no id repeats, even after a reboot. See journal/label-tokens.md.
    unique_request_ids: bool = False
    # Also answers gRPC on the same port. Off by default: it needs the `grpc` extra, and a request
    # costs the server more than over HTTP. Turn it on for gRPC clients. See journal/grpc.md.
    grpc: bool = False

    body_bytes_max: PositiveInt | None = None  # the default depends on the input's size
    header_bytes_max: PositiveInt = 16 << 10
    connection_count_max: PositiveInt = 8192
    buffered_bytes_max: PositiveInt = 64 << 20  # incomplete requests, over all connections
    idle_timeout_s: PositiveFloat = 3600.0  # for a connection with no request in progress
    transfer_timeout_s: PositiveFloat = 10.0  # to receive one request, or to send one reply

    # Answered requests wait in memory for their labels, within both limits.
    label_store_bytes_max: PositiveInt | None = None  # the default depends on the input's size
    label_timeout_s: PositiveFloat = 120.0
    # Keeps answered frames on disk, so that a label finds its frame hours later or after a reboot.
    # Off by default: they are images of passengers, and writing them wears a flash disk. Turn it on
    # where labels come later than `label_timeout_s`. See journal/stored-frames.md.
    stored_frames: FrameSettings | None = None

    def __post_init__(self) -> None:
        if (self.certificate_file is None) != (self.key_file is None):
            raise ValueError("certificate_file and key_file must be set together")
