"""COCO files as labelling tools export them, and boxes in archives."""

import copy
import json

import numpy as np
import pytest
from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import (
    DatasetOptions,
    read_dataset,
    read_dataset_for_model,
    write_dataset,
)
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from tests.support.detection import OBJECTS, create_label

SIZE = (80, 40)
OPTIONS = DatasetOptions(image_shape=(8, 8, 3), task_kinds={"Hazards": "detection"})
DOCUMENT = {
    "images": [
        {"id": 7, "file_name": "a.jpg", "width": 80, "height": 40},
        {"id": 3, "file_name": "b.jpg", "width": 80, "height": 40},
    ],
    "categories": [{"id": 90, "name": "Cone"}, {"id": 1, "name": "person"}],
    "annotations": [
        {"id": 11, "image_id": 7, "category_id": 1, "bbox": [0, 10, 40, 20], "iscrowd": 1},
        {"id": 12, "image_id": 7, "category_id": 90, "bbox": [60, 20, 20.5, 10], "iscrowd": 0},
    ],
}
LABELS = [create_label((0, 10, 40, 30, 1, 0), (60, 20, 80, 30, 0, 1), size=SIZE), 0]


@pytest.fixture
def document():
    return copy.deepcopy(DOCUMENT)


def write_export(path, document, image_directory=None, encoding="utf-8"):
    for directory in (path.parent, image_directory := image_directory or path.parent):
        directory.mkdir(parents=True, exist_ok=True)
    for name in ("a.jpg", "b.jpg"):
        Image.new("RGB", SIZE).save(image_directory / name)
    path.write_text(json.dumps(document), encoding)
    return path


def check_dataset(path):
    spec, data = read_dataset(path, OPTIONS)
    assert spec.tasks == (TaskSpec("hazards", 2, kind="detection", class_names=("cone", "person")),)
    assert data.labels[0].tolist() == LABELS
    return spec, data


def test_cvat_export_has_its_images_beside_the_annotations(tmp_path, document):
    for annotation in document["annotations"]:
        annotation |= {"segmentation": [], "attributes": {"occluded": False, "rotation": 0.0}}
    path = tmp_path / "annotations/instances_default.json"
    check_dataset(write_export(path, document, tmp_path / "images/default"))


def test_cvat_subsets_may_share_file_names(tmp_path, document):
    write_export(tmp_path / "annotations/instances_Test.json", document, tmp_path / "images/Test")
    path = tmp_path / "annotations/instances_Train.json"
    write_export(path, document, tmp_path / "images/Train")
    Image.new("RGB", SIZE, "white").save(tmp_path / "images/Train/a.jpg")
    assert check_dataset(path)[1].inputs[0].min() > 200


@pytest.mark.parametrize(
    "prefix", ["images\\", "images/1/", "../../label-studio/data/media/upload/4/"]
)
def test_label_studio_export_may_have_foreign_paths_and_no_size(tmp_path, document, prefix):
    for image in document["images"]:
        image |= {"file_name": prefix + image["file_name"], "width": None, "height": None}
    write_export(tmp_path / "result.json", document, tmp_path / "images", "utf-8-sig")
    check_dataset(tmp_path)


def test_roboflow_export_has_a_parent_category_and_numbers_as_text(tmp_path, document):
    document["categories"] = [
        {"id": 0, "name": "road-things", "supercategory": "none"},
        *(item | {"supercategory": "road-things"} for item in document["categories"]),
    ]
    document["annotations"][1]["bbox"] = [60, 20, "20.50", "10.00"]
    check_dataset(write_export(tmp_path / "train/_annotations.coco.json", document).parent)


def test_boxes_are_in_the_upright_image_at_its_listed_size(tmp_path, document):
    path, exif = write_export(tmp_path / "coco.json", document), Image.Exif()
    exif[0x0112] = 6
    stored = Image.new("RGB", (20, 40))
    stored.paste("white", (0, 20, 20, 40))
    stored.save(tmp_path / "a.jpg", exif=exif)
    _, data = check_dataset(path)
    assert data.inputs[0, :, 0].min() > 200 > 50 > data.inputs[0, :, -1].max()
    document["images"][0] |= {"width": 40, "height": 80}
    path.write_text(json.dumps(document))
    with pytest.raises(InputError, match=r"'a.jpg' is listed as 40x80.*EXIF"):
        read_dataset(path, OPTIONS)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"bbox": [60, 20, 0, 10]}, "has no area"),
        ({"bbox": [60, 20, "nan", 10]}, "has no area"),
        ({"bbox": [60, 20, 80, 30]}, "centre outside the image of 80x40"),
        ({"bbox": [0.1, 0.2, 0.3, 0.4]}, "not fractions"),
        ({"bbox": []}, "length 4"),
        ({"category_id": 2}, "category_id 2 is not in categories"),
        ({"image_id": 8}, "image_id 8 is not in images"),
        ({"iscrowd": 2}, "iscrowd"),
        ({"attributes": {"rotation": 30}}, "is rotated"),
    ],
)
def test_bad_annotation_is_refused_by_name(tmp_path, document, change, message):
    document["annotations"][1] |= change
    with pytest.raises(InputError, match=rf"annotations\[1\] \(id 12\).*{message}"):
        read_dataset(write_export(tmp_path / "coco.json", document), OPTIONS)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"id": 7}, "the image id 7 appears twice"),
        ({"file_name": "a.jpg"}, "lists 'a.jpg' twice"),
        ({"file_name": "c.jpg"}, r"images\[1\]: 'c.jpg' is not an image file"),
        ({"file_name": None}, r"expected COCO JSON.*images\[1\].file_name"),
    ],
)
def test_bad_image_entry_is_refused_by_name(tmp_path, document, change, message):
    document["images"][1] |= change
    with pytest.raises(InputError, match=message):
        read_dataset(write_export(tmp_path / "coco.json", document), OPTIONS)


def test_coco_file_needs_the_name_of_its_task(tmp_path, document):
    with pytest.raises(InputError, match="--task NAME=detection"):
        read_dataset(write_export(tmp_path / "coco.json", document))


def test_class_directories_with_a_stray_json_file_are_not_read_as_boxes(tmp_path, document):
    for name in ("dim", "lit"):
        write_export(tmp_path / "notes.json", document, tmp_path / name)
    options = DatasetOptions(task_kinds={"light": "classification"}, known_tasks=(OBJECTS,))
    assert read_dataset(tmp_path, options)[0].task_names == ("light",)


def test_table_is_joined_with_the_coco_file_of_a_task_and_survives_an_archive(tmp_path, document):
    write_export(tmp_path / "hazards.json", document)
    Image.new("RGB", SIZE).save(tmp_path / "c.jpg")
    (tmp_path / "labels.csv").write_text("file,light\nc.jpg,dim\na.jpg,lit\n")
    hazards = TaskSpec("hazards", 3, kind="detection", class_names=("person", "dog", "cone"))
    spec = ModelSpec(
        (hazards, TaskSpec("light", 2, class_names=("dim", "lit"))), input_shape=(8, 8, 3)
    )
    data = read_dataset_for_model(tmp_path / "labels.csv", spec)
    write_dataset(tmp_path / "gate.npz", spec, data)
    label = create_label((0, 10, 40, 30, 0, 0), (60, 20, 80, 30, 2, 1), size=SIZE)
    for item in (data, read_dataset_for_model(tmp_path / "gate.npz", spec)):
        assert [column.tolist() for column in item.labels] == [[-1, label, 0], [0, 1, -1]]


def test_archive_with_boxes_in_pixels_is_refused(tmp_path):
    boxes = np.array([[[0, 0, 1, 1, 0, 0]], [[2, 2, 6, 6, 0, 0]]])
    np.savez(tmp_path / "a.npz", images=np.zeros((2, 8, 8), np.uint8), boxes_hazards=boxes)
    with pytest.raises(InputError, match=r"boxes_hazards\[1, 0\].*from 0 to 1"):
        read_dataset(tmp_path / "a.npz")


MASK = {"iscrowd": 1, "segmentation": {"counts": [10, 20], "size": [40, 80]}}


@pytest.mark.parametrize(
    ("attributes", "object_count", "expected_score"),
    [
        ({"occluded": False}, 3, 1),  # CVAT
        (None, 0, 1),
        (None, 3, 0),  # COCO itself
        ({"occluded": False, "is_crowd": True}, 0, 0),
    ],
)
def test_mask_is_an_object_unless_it_is_a_crowd_among_objects(
    tmp_path, document, attributes, object_count, expected_score
):
    person = document["annotations"][0]
    document["annotations"] = [person | MASK | {"attributes": attributes}]
    document["annotations"] += [person | {"image_id": 3, "iscrowd": 0}] * object_count
    _, data = read_dataset(write_export(tmp_path / "coco.json", document), OPTIONS)
    assert data.labels[0][0] == create_label((0, 10, 40, 30, 1, expected_score), size=SIZE)


@pytest.mark.parametrize(
    ("name", "info"), [("result.json", None), ("renamed.json", {"contributor": "Label Studio"})]
)
def test_label_studio_lists_the_stored_size_of_a_turned_image(tmp_path, document, name, info):
    document["images"][0] |= {"width": 40, "height": 80}
    path, exif = write_export(tmp_path / name, document | {"info": info}), Image.Exif()
    exif[0x0112] = 6
    Image.new("RGB", (40, 80)).save(tmp_path / "a.jpg", exif=exif)
    check_dataset(path)


def test_image_with_two_annotations_that_agree_has_the_last(tmp_path, document):
    document["images"].insert(0, document["images"][0] | {"id": 1})
    document["annotations"].append({"image_id": 1, "category_id": 90, "bbox": [59, 21, 20, 10]})
    check_dataset(write_export(tmp_path / "result.json", document))


@pytest.mark.parametrize("image_directory", ["export", "store"])
def test_linked_file_has_its_images_beside_the_link_or_its_target(
    tmp_path, document, image_directory
):
    target = write_export(tmp_path / "store/0a1b", document, tmp_path / image_directory)
    (link := tmp_path / "export/coco.json").parent.mkdir(exist_ok=True)
    link.symlink_to(target)
    check_dataset(link)
