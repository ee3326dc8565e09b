"""The command that sends a video to a box."""

import math
import sys
from pathlib import Path
from typing import Annotated

import typer

from mirabel.common.errors import InputError
from mirabel.common.extras import require_extra

application = typer.Typer()


# Typer's own error for an extra argument would quote it, and it may be a URL with a password.
@application.command("camera", context_settings={"allow_extra_args": True})
def relay_video(
    context: typer.Context,
    source: Annotated[
        str,
        typer.Argument(
            metavar="SOURCE",
            envvar="MIRABEL_CAMERA_SOURCE",
            help="A video file, or the URL of an RTSP or HTTP stream.",
        ),
    ],
    box_url: Annotated[str, typer.Option("--box", envvar="MIRABEL_CAMERA_BOX", help="Its URL.")],
    camera_name: Annotated[str, typer.Option("--id", help="The camera's name.")],
    frames_per_s: Annotated[
        float | None,
        typer.Option("--fps", min=0.0001, help="The most frames a second. Default: every frame."),
    ] = None,
    task: Annotated[str, typer.Option(help="One task. Default: every task.")] = "_all",
    priority: Annotated[int, typer.Option(min=0, help="1 is the highest; 0 is the task's.")] = 0,
    ca_file: Annotated[
        Path | None, typer.Option(help="The authority of an https box. Default: the system's.")
    ] = None,
    source_ca_file: Annotated[
        Path | None,
        typer.Option(help="The authority of an https or rtsps SOURCE. Default: the system's."),
    ] = None,
    timeout_s: Annotated[
        float,
        typer.Option(
            "--timeout", min=0.1, max=3600, help="Seconds of silence before reconnecting."
        ),
    ] = 5.0,
) -> None:
    """Send a video file or stream to a box, and print one JSON line for each frame."""
    if context.args:
        raise InputError(f"got {1 + len(context.args)} arguments, expected one SOURCE")
    if math.isnan(timeout_s + (frames_per_s or 0.0)):
        raise InputError("--fps and --timeout must be numbers")
    require_extra("camera", "mirabel camera")
    from mirabel.camera.box_client import BoxClient
    from mirabel.camera.relay import FrameRelay
    from mirabel.camera.source import VideoSource
    from mirabel.learning.variants.cameras import CAMERA_NAME_LENGTH_MAX

    if not (0 < len(camera_name) <= CAMERA_NAME_LENGTH_MAX and camera_name.isprintable()):
        raise InputError(f"--id: expected 1 to {CAMERA_NAME_LENGTH_MAX} printable characters")

    def report(message: str) -> None:
        print(f"camera {camera_name}: {message}", file=sys.stderr, flush=True)

    video = VideoSource(source, timeout_s, report, source_ca_file)
    box = BoxClient(box_url, ca_file, task, timeout_s)
    FrameRelay(
        video, box, {"camera": camera_name, "priority": priority}, frames_per_s, report
    ).run()
