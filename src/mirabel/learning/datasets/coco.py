"""Bounding boxes in COCO's JSON format, as CVAT, Label Studio and Roboflow export it."""

import contextlib
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from mirabel.common.errors import InputError
from mirabel.learning.datasets.image_files import locate_images
from mirabel.learning.datasets.images import read_upright_size
from mirabel.learning.datasets.label_tables import LabelTable
from mirabel.learning.model.detections import (
    LABEL_BOX_COUNT_MAX,
    encode_boxes,
    find_box_defect,
    is_wrong_detection,
)
from mirabel.learning.model.spec import TaskSpec, normalize_class_name

COCO_SUFFIX = ".json"
COCO_BYTES_MAX = 1 << 30

_ASPECT_TOLERANCE = 0.02  # an image may have been resized after it was labelled
_LABEL_STUDIO_FILE_NAME, _LABEL_STUDIO_CONTRIBUTOR = "result.json", "Label Studio"

_Id = int | str


class _Image(msgspec.Struct):
    id: _Id
    file_name: str
    width: float | None = None
    height: float | None = None


class _Category(msgspec.Struct):
    id: _Id
    name: str
    supercategory: str | None = None


class _Attributes(msgspec.Struct):
    rotation: float = 0.0
    occluded: Any = None  # CVAT writes it for every shape
    is_crowd: Any = None


class _Annotation(msgspec.Struct):
    image_id: _Id
    category_id: _Id
    bbox: tuple[float, float, float, float]
    iscrowd: bool | None = None
    attributes: _Attributes | list[Any] | None = None
    segmentation: msgspec.Raw = msgspec.Raw()

    @property
    def has_mask(self) -> bool:
        """A run-length mask is a JSON object, and polygons are an array."""
        return bytes(memoryview(self.segmentation)[:1]) == b"{"


class _AnnotationName(msgspec.Struct):
    id: Any = None
    image_id: Any = None


class _Document(msgspec.Struct):
    images: list[_Image]
    annotations: list[msgspec.Raw]
    categories: list[_Category]
    info: Any = None


def read_coco_file(path: Path, task_name: str) -> tuple[TaskSpec, dict[Path, int]]:
    """Return the task and each image's label. One with no annotation has no object."""
    document = _decode_document(path)
    images = _index_by_id("image", document.images)
    categories = _index_by_id("category", document.categories)
    if not images:
        raise InputError("the file lists no image")
    annotations: dict[_Id, list[tuple[str, _Annotation]]] = {key: [] for key in images}
    for index, text in enumerate(document.annotations):
        name, annotation = _decode_annotation(index, text, images, categories)
        annotations[annotation.image_id].append((name, annotation))
    _convert_masks([item for items in annotations.values() for _, item in items])
    used_ids = {item.category_id for items in annotations.values() for _, item in items}
    # Roboflow lists the parent of its classes as one more category.
    parents = {category.supercategory for category in categories.values()}
    names = {
        key: normalize_class_name(category.name)
        for key, category in categories.items()
        if key in used_ids
        or category.name not in parents
        or category.supercategory == category.name
    }
    class_names = sorted(set(names.values()))
    fields = {"name": task_name, "class_count": len(class_names), "class_names": class_names}
    try:
        task = msgspec.convert(fields | {"kind": "detection"}, TaskSpec)
    except msgspec.ValidationError as error:
        raise InputError(f"categories: {error}") from None
    classes = {key: class_names.index(name) for key, name in names.items()}
    files = _locate_files(path, [image.file_name for image in document.images])
    contributor = document.info.get("contributor") if isinstance(document.info, dict) else None
    lists_stored_sizes = (
        contributor == _LABEL_STUDIO_CONTRIBUTOR or path.name == _LABEL_STUDIO_FILE_NAME
    )
    labels: dict[Path, int] = {}
    for image, file in zip(images.values(), files, strict=True):
        label = _encode_label(image, file, annotations[image.id], classes, lists_stored_sizes)
        if file in labels and is_wrong_detection(label, labels[file]):
            raise InputError(
                f"images lists {image.file_name[:200]!r} twice, with boxes that disagree, as Label "
                "Studio does for a task with two annotations; delete one of them"
            )
        labels[file] = label
    return task, labels


def _convert_masks(annotations: list[_Annotation]) -> None:
    """Clear `iscrowd` where it only says that an object was drawn as a mask.

    CVAT sets it for every mask. In COCO itself, few of a class's annotations are crowds.
    """
    counts = Counter(item.category_id for item in annotations)
    masks = [item for item in annotations if item.iscrowd and item.has_mask]
    mask_counts = Counter(item.category_id for item in masks)
    for item in masks:
        attributes = item.attributes if isinstance(item.attributes, _Attributes) else _Attributes()
        is_usual = 2 * mask_counts[item.category_id] > counts[item.category_id]
        item.iscrowd = bool(attributes.is_crowd) or not (
            is_usual or attributes.occluded is not None
        )


def _locate_files(path: Path, file_names: list[str]) -> list[Path]:
    """If `path` is a symbolic link, the images are beside it, or else beside its target."""
    location = path.parent.resolve() / path.name
    try:
        return _locate_files_beside(location, file_names)
    except InputError:
        with contextlib.suppress(InputError):
            if path.is_symlink():
                return _locate_files_beside(path.resolve(), file_names)
        raise


def _locate_files_beside(path: Path, file_names: list[str]) -> list[Path]:
    directory, table = path.parent, LabelTable(list(range(len(file_names))), file_names, {})
    first = Path(file_names[0].replace("\\", "/"))
    # CVAT and COCO itself keep the images beside a directory of annotations. CVAT's subsets may
    # share file names, and each has a directory.
    if directory.name.lower() == "annotations" and not (directory / first).is_file():
        subset = directory.parent / "images" / path.stem.partition("_")[2]
        directory = subset if (subset / first).is_file() else directory.parent
    try:
        return locate_images(directory, table, "images[{}]")
    except InputError:
        # Label Studio lists the paths on its server, but exports the files to one directory.
        if not (directory / "images" / first.name).is_file():
            raise
        return locate_images(directory / "images", table, "images[{}]")


def _decode_document(path: Path) -> _Document:
    if path.stat().st_size > COCO_BYTES_MAX:
        raise InputError(f"the file exceeds the limit of {COCO_BYTES_MAX} bytes")
    try:
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=_Document, strict=False)
    except UnicodeDecodeError as error:
        raise InputError(f"byte {error.start} is not UTF-8; save the file as UTF-8") from None
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(
            f"expected COCO JSON with images, annotations and categories: {str(error)[:200]}"
        ) from None


def _index_by_id(noun: str, items: list[Any]) -> dict[_Id, Any]:
    indexed: dict[_Id, Any] = {}
    for item in items:
        if indexed.setdefault(item.id, item) is not item:
            raise InputError(f"the {noun} id {item.id!r:.80} appears twice")
    return indexed


def _decode_annotation(
    index: int, text: msgspec.Raw, images: dict[_Id, _Image], categories: dict[_Id, _Category]
) -> tuple[str, _Annotation]:
    """Return it with the name by which an error refers to it."""
    name = f"annotations[{index}]"
    try:
        known = msgspec.json.decode(text, type=_AnnotationName)
        name += "" if known.id is None else f" (id {known.id!r:.80})"
        if isinstance(known.image_id, _Id) and known.image_id in images:
            name += f" of {images[known.image_id].file_name[:200]!r}"
        annotation = msgspec.json.decode(text, type=_Annotation, strict=False)
    except msgspec.DecodeError as error:
        raise InputError(f"{name}: {error}") from None
    if annotation.image_id not in images:
        raise InputError(f"{name}: image_id {annotation.image_id!r:.80} is not in images")
    if annotation.category_id not in categories:
        raise InputError(f"{name}: category_id {annotation.category_id!r:.80} is not in categories")
    if isinstance(annotation.attributes, _Attributes) and annotation.attributes.rotation % 180:
        raise InputError(f"{name} is rotated, expected a box with upright sides")
    return name, annotation


def _encode_label(
    image: _Image,
    file: Path,
    annotations: list[tuple[str, _Annotation]],
    classes: dict[_Id, int],
    lists_stored_sizes: bool,
) -> int:
    if not annotations:
        return 0
    if len(annotations) > LABEL_BOX_COUNT_MAX:
        raise InputError(
            f"{image.file_name[:200]!r} has {len(annotations)} annotations, and the limit is "
            f"{LABEL_BOX_COUNT_MAX}; mark a group with iscrowd"
        )
    width, height = _find_labelled_size(image, file, lists_stored_sizes)
    rows = []
    for name, annotation in annotations:
        left, top, box_width, box_height = annotation.bbox
        corners = (left, top, left + box_width, top + box_height)
        if defect := find_box_defect(corners, width, height):
            raise InputError(f"{name}: bbox {list(annotation.bbox)} (x, y, width, height) {defect}")
        rows.append((*corners, not annotation.iscrowd, classes[annotation.category_id]))
    table = np.array(rows)
    return encode_boxes(table[:, :4] / [width, height, width, height], table[:, 4], table[:, 5])


def _find_labelled_size(image: _Image, file: Path, lists_stored_sizes: bool) -> tuple[float, float]:
    """Boxes are in the upright image, as a labelling tool shows it.

    Label Studio lists the size before the EXIF orientation is applied.
    """
    try:
        (width, height), is_turned = read_upright_size(file)
    except InputError as error:
        raise InputError(f"{str(file)!r}: {error}") from None
    if not (image.width and image.height):
        return width, height
    sizes = [(image.width, image.height)]
    sizes += [(image.height, image.width)] if is_turned and lists_stored_sizes else []
    for listed_width, listed_height in sizes:
        if abs(listed_width * height / (listed_height * width) - 1) <= _ASPECT_TOLERANCE:
            return listed_width, listed_height
    cause = (
        " once its EXIF orientation is applied, so its boxes could be in either orientation; "
        "list the upright size, with boxes in the upright image"
    )
    raise InputError(
        f"{image.file_name[:200]!r} is listed as {image.width:g}x{image.height:g}, but the file "
        f"has {width}x{height} pixels{cause if is_turned else ''}"
    )
