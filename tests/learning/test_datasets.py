import zipfile

import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.learning.datasets import array_datasets
from mirabel.learning.datasets.datasets import read_dataset, read_dataset_for_model, write_dataset

IMAGES = np.random.default_rng(0).integers(256, size=(6, 28, 28), dtype=np.uint8)
LABELS = np.array([0, 1, 2, 0, 1, 2])


@pytest.fixture
def path(tmp_path):
    return tmp_path / "data.npz"


@pytest.mark.parametrize(
    ("images", "labels"),
    [
        (IMAGES.astype(np.int64), LABELS.astype(np.uint8)),
        (IMAGES.astype(np.float32), LABELS.astype(np.float64)),
        (IMAGES / 255, LABELS[:, None]),
        (IMAGES.reshape(6, 784), np.eye(3)[LABELS]),
        (IMAGES[..., None], LABELS.astype(">i4")),
        (IMAGES[:, None], LABELS.tolist()),
        (np.asfortranarray(IMAGES), LABELS),
    ],
)
def test_common_ways_of_saving_give_the_same_data(path, images, labels):
    np.savez_compressed(path, Images=images, Labels_Door=labels)
    spec, data = read_dataset(path)
    assert (spec.task_names, spec.tasks[0].class_count) == (("Door",), 3)
    assert (spec.input_shape, spec.input_datatype) == ((28, 28), "UINT8")
    np.testing.assert_array_equal(data.inputs, IMAGES, strict=True)
    np.testing.assert_array_equal(data.labels[0], LABELS, strict=True)


def test_colour_images_are_stored_channels_last(path):
    colour = np.stack([IMAGES, 255 - IMAGES, IMAGES // 2], axis=1)
    np.savez(path, images=colour, labels_a=LABELS)
    np.testing.assert_array_equal(read_dataset(path)[1].inputs, colour.transpose(0, 2, 3, 1))


def test_other_tensors_and_missing_labels_survive_a_round_trip(path):
    np.savez(path, inputs=np.full((3, 5), -0.5), labels_z=[1, np.nan, -1], labels_a=[0, 4, 1])
    spec, data = read_dataset(path)
    assert (spec.input_name, spec.input_datatype, spec.task_names) == ("input", "FP32", ("z", "a"))
    write_dataset(path, spec, data)
    second_spec, second_data = read_dataset(path)
    assert second_spec == spec
    assert second_data.labels[0].tolist() == [1, -1, -1]
    assert (second_data.inputs == -0.5).all()


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"images": IMAGES}, "found 0 labels_<task> arrays"),
        ({"labels_a": LABELS}, "exactly one of images and inputs"),
        ({"images": IMAGES, "label_a": LABELS}, "unknown key 'label_a'"),
        ({"images": IMAGES, "labels_a b": LABELS}, "a task name has"),
        ({"images": IMAGES, "IMAGES": IMAGES}, "appears twice"),
        ({"images": IMAGES[:0], "labels_a": LABELS[:0]}, r"shape \(0, 28, 28\)"),
        ({"images": IMAGES[:, 0], "labels_a": LABELS}, r"images has the shape \(6, 28\)"),
        ({"images": IMAGES - 128.0, "labels_a": LABELS}, "values from -128 to 127"),
        ({"images": IMAGES * np.nan, "labels_a": LABELS}, "values from nan"),
        ({"inputs": IMAGES * 1e300, "labels_a": LABELS}, "outside the range of float32"),
        ({"images": IMAGES, "labels_a": LABELS[:5]}, r"shape \(5,\), expected \(6,\)"),
        ({"images": IMAGES, "labels_a": LABELS / 2}, r"labels_a\[1\] = 0.5"),
        ({"images": IMAGES, "labels_a": LABELS * 5000}, r"labels_a\[1\] = 5000"),
        ({"images": IMAGES, "labels_a": LABELS * 0 - 1}, "has no label"),
        ({"images": IMAGES, "labels_a": list("abcabc")}, "expected numbers"),
        ({"images": IMAGES, "labels_a": LABELS.astype(object)}, "holds Python objects"),
        ({"images": IMAGES, "labels_a": LABELS, "format_version": 3}, r"format_version = \[3\]"),
    ],
)
def test_an_invalid_file_names_the_cause(path, arrays, message):
    np.savez(path, **arrays)
    with pytest.raises(InputError, match=f"^{path}: .*{message}"):
        read_dataset(path)


def test_damaged_files_give_input_errors(path):
    with pytest.raises(InputError, match="No such file"):
        read_dataset(path)
    np.savez_compressed(path, images=IMAGES[:2, :4, :4], labels_a=LABELS[:2])
    content = path.read_bytes()
    error_count = 0
    for offset in range(len(content)):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 0x55]) + content[offset + 1 :])
        try:
            _, data = read_dataset(path)
        except InputError:
            error_count += 1
        else:
            np.testing.assert_array_equal(data.inputs, IMAGES[:2, :4, :4])
    assert error_count > len(content) / 2


def test_the_size_limit_applies_before_decompression(path, monkeypatch):
    monkeypatch.setattr(array_datasets, "DATASET_BYTES_MAX", 10_000)
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("images.npy", bytes(20_000))
    with pytest.raises(InputError, match="20000 bytes uncompressed exceeds the limit"):
        read_dataset(path)


def test_validation_data_follows_the_models_tasks(path):
    np.savez(path, images=IMAGES, labels_a=LABELS, labels_b=LABELS % 2)
    spec, _ = read_dataset(path)
    np.savez(path, images=IMAGES, labels_b=LABELS * 0, labels_a=LABELS % 2)
    assert [labels.max() for labels in read_dataset_for_model(path, spec).labels] == [1, 0]
    for arrays, message in (
        ({"images": IMAGES, "labels_a": LABELS, "labels_b": LABELS}, "b contains the class 2"),
        ({"images": IMAGES, "labels_a": LABELS}, "tasks are a, expected a, b"),
        ({"images": IMAGES[:, :9], "labels_a": LABELS}, r"inputs are UINT8 \[9, 28\]"),
    ):
        np.savez(path, **arrays)
        with pytest.raises(InputError, match=message):
            read_dataset_for_model(path, spec)


def test_counts_class_sets_and_class_names_survive_a_round_trip(path):
    np.savez(
        path,
        images=IMAGES[:3],
        labels_weather=[1, 0, -1],
        classes_weather=["dry", "wet", "snow"],
        counts_people=[12, np.nan, 0],
        multilabels_objects=[[1, 0, 1], [0, 0, 0], [-1, -1, -1]],
    )
    for _ in range(2):
        spec, data = read_dataset(path)
        assert [(task.kind, task.class_count) for task in spec.tasks] == [
            ("classification", 3),
            ("count", 1),
            ("multi_label", 3),
        ]
        assert spec.tasks[0].class_names == ("dry", "wet", "snow")
        assert np.stack(data.labels).tolist() == [[1, 0, -1], [12, -1, 0], [0b101, 0, -1]]
        write_dataset(path, spec, data)


def test_more_classes_than_can_be_trained_are_refused_at_once(path):
    np.savez(path, images=IMAGES, **{f"labels_{index}": LABELS * 2000 for index in range(3)})
    with pytest.raises(InputError, match="12003 classes in all, the limit is 8192"):
        read_dataset(path)
