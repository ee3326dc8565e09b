"""Writes mosaics as a camera's files: JPEG images, and a CSV file of their labels."""

import csv
import io
from pathlib import Path

from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import ModelSpec

CAMERA_SIZE = (320, 180)
_JPEG_QUALITY = 85


def encode_jpeg(pixels: Array, size: tuple[int, int]) -> bytes:
    """Stretch the image to `size`, as width and height, and encode it."""
    image = Image.fromarray(pixels[..., :3] if pixels.ndim == 3 else pixels)
    content = io.BytesIO()
    image.resize(size, Image.Resampling.BICUBIC).save(content, "JPEG", quality=_JPEG_QUALITY)
    return content.getvalue()


def write_frame_files(directory: Path, spec: ModelSpec, data: LabelledData) -> None:
    if directory.exists():
        raise InputError(f"{directory} exists; expected a new directory, or an .npz file")
    directory.mkdir(parents=True)
    with (directory / "labels.csv").open("w", encoding="utf-8", newline="") as file:
        table = csv.writer(file)
        table.writerow(["file", *spec.task_names])
        for row, pixels in enumerate(data.inputs):
            name = f"frame-{row:06}.jpg"
            (directory / name).write_bytes(encode_jpeg(pixels, CAMERA_SIZE))
            labels = [
                task.class_names[labels[row]] if task.class_names else labels[row]
                for task, labels in zip(spec.tasks, data.labels, strict=True)
            ]
            table.writerow([name, *labels])
