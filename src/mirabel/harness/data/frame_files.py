"""Writes mosaics as a camera's files: JPEG images, their labels as CSV and their boxes as COCO."""

import csv
import io
import json
from pathlib import Path

from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.model.backbone import Array
from mirabel.learning.model.detections import decode_boxes
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.spec import ModelSpec, TaskSpec

CAMERA_SIZE = (320, 180)
_JPEG_QUALITY = 85


def encode_jpeg(pixels: Array, size: tuple[int, int]) -> bytes:
    """Stretch the image to `size`, as width and height, and encode it."""
    image = Image.fromarray(pixels[..., :3] if pixels.ndim == 3 else pixels)
    content = io.BytesIO()
    image.resize(size, Image.Resampling.BICUBIC).save(content, "JPEG", quality=_JPEG_QUALITY)
    return content.getvalue()


def create_coco_document(task: TaskSpec, labels: Array, file_names: list[str]) -> dict[str, object]:
    (width, height), annotations = CAMERA_SIZE, list[dict[str, object]]()
    for row, label in enumerate(labels):
        corners, scores, classes = decode_boxes(label)
        corners = corners * (width, height, width, height)
        corners[:, 2:] -= corners[:, :2]
        for box, score, index in zip(corners.round(2).tolist(), scores, classes, strict=True):
            ids = {"id": len(annotations) + 1, "image_id": row, "category_id": int(index)}
            annotations.append(
                ids | {"bbox": box, "area": box[2] * box[3], "iscrowd": int(not score)}
            )
    class_names = task.class_names or map(str, range(task.class_count))
    return {
        "images": [
            {"id": row, "file_name": name, "width": width, "height": height}
            for row, name in enumerate(file_names)
        ],
        "annotations": annotations,
        "categories": [{"id": index, "name": name} for index, name in enumerate(class_names)],
    }


def write_frame_files(directory: Path, spec: ModelSpec, data: LabelledData) -> None:
    if directory.exists():
        raise InputError(f"{directory} exists; expected a new directory, or an .npz file")
    directory.mkdir(parents=True)
    names = [f"frame-{row:06}.jpg" for row in range(len(data))]
    columns = dict(zip(spec.tasks, data.labels, strict=True))
    for task in [task for task in columns if task.kind == "detection"]:
        document = create_coco_document(task, columns.pop(task), names)
        (directory / f"{task.name}.json").write_text(json.dumps(document))
    with (directory / "labels.csv").open("w", encoding="utf-8", newline="") as file:
        table = csv.writer(file)
        table.writerow(["file", *(task.name for task in columns)])
        for row, (name, pixels) in enumerate(zip(names, data.inputs, strict=True)):
            (directory / name).write_bytes(encode_jpeg(pixels, CAMERA_SIZE))
            labels = [
                task.class_names[labels[row]] if task.class_names else labels[row]
                for task, labels in columns.items()
            ]
            table.writerow([name, *labels])
