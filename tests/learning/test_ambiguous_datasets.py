"""A dataset is read as the user meant it, or is refused."""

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
from mirabel.learning.fitting.initial_model import ModelSources, read_model_inputs
from mirabel.learning.model.examples import LabelledData
from mirabel.learning.model.heads import HEAD_BIAS
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec

PIXELS = np.arange(256, dtype=np.uint8).reshape(4, 8, 8)
LABELS = np.array([0, 1, 0, 1])
DOOR = TaskSpec("door", 2, class_names=("no", "yes"))
SEAT = TaskSpec("seat", 2, class_names=("no", "yes"))


def read_images(directory, images):
    np.savez(directory / "data.npz", images=images, labels_door=LABELS)
    return read_dataset(directory / "data.npz")[1].inputs


@pytest.mark.parametrize(
    "images",
    [PIXELS / 255 + 3e-7, PIXELS / 255 - 1e-7, PIXELS + 2e-5, np.float16(PIXELS / 255 + 6e-4)],
)
def test_rounding_errors_do_not_change_the_range_of_float_images(tmp_path, images):
    np.testing.assert_array_equal(read_images(tmp_path, images), PIXELS)


@pytest.mark.parametrize("images", [PIXELS / 230, np.concatenate([PIXELS[:2] / 255, PIXELS[2:]])])
def test_float_images_between_both_ranges_are_refused(tmp_path, images):
    with pytest.raises(InputError, match="range is ambiguous"):
        read_images(tmp_path, images)


def test_dark_rows_among_resized_images_are_read(tmp_path):
    images = PIXELS * np.array([0, 0.05, 0.9, 0.9])[:, None, None]
    np.testing.assert_array_equal(read_images(tmp_path, images), np.rint(images))


def write_class_directories(directory):
    for name in ("no", "yes"):
        (directory / name).mkdir(parents=True)
        for index in range(6):
            Image.new("L", (2, 2)).save(directory / name / f"{index}.png")
    return directory


@pytest.mark.parametrize("shape", [(2, 2), (2, 2, 4)])
def test_a_dataset_whose_16_bit_images_all_have_14_bits_is_refused(tmp_path, shape):
    options = DatasetOptions(image_shape=shape)
    Image.new("L", (2, 2), 255).save(write_class_directories(tmp_path) / "no/white.png")
    Image.new("I;16", (2, 2), 16_383).save(tmp_path / "no/dark.png")
    with pytest.raises(InputError, match="14-bit"):
        read_dataset(tmp_path, options)
    Image.new("I;16", (2, 2), 60_000).save(tmp_path / "no/bright.png")
    assert len(read_dataset(tmp_path, options)[1]) == 15


def read_task_names(directory, known_tasks, task_name=None, is_gate_data=False):
    options = DatasetOptions(
        image_shape=(2, 2),
        task_kinds={task_name: "classification"} if task_name else {},
        known_tasks=known_tasks,
        reads_only_known_tasks=is_gate_data,
    )
    return read_dataset(write_class_directories(directory), options)[0].task_names


@pytest.mark.parametrize(
    ("directory_name", "known_tasks", "task_name", "expected"),
    [
        ("ramp", (DOOR,), None, "ramp"),
        ("Seat", (DOOR, SEAT), None, "seat"),
        ("train", (DOOR,), "ramp", "ramp"),
        ("train", (DOOR, SEAT), "seat", "seat"),
    ],
)
def test_class_directories_are_the_task_that_the_user_named(
    tmp_path, directory_name, known_tasks, task_name, expected
):
    assert read_task_names(tmp_path / directory_name, known_tasks, task_name) == (expected,)


@pytest.mark.parametrize(
    ("path", "is_gate_data"), [("ramp/train", False), ("ramp/valid", True), ("ramp", True)]
)
def test_class_directories_of_an_unclear_task_are_refused(tmp_path, path, is_gate_data):
    with pytest.raises(InputError, match="--task"):
        read_task_names(tmp_path / path, (DOOR,), is_gate_data=is_gate_data)


def test_a_validation_directory_has_the_task_of_the_dataset(tmp_path):
    model = load_model(ModelSpec((DOOR,), input_shape=(2, 2)))
    (tmp_path / "model").write_bytes(model.serialize(model.initialize_weights(0)))
    sources = ModelSources(
        weights_file=tmp_path / "model",
        dataset=write_class_directories(tmp_path / "train"),
        dataset_options=DatasetOptions(task_kinds={"ramp": "classification"}),
        validation=write_class_directories(tmp_path / "valid"),
    )
    inputs = read_model_inputs(sources)
    assert inputs.model.spec.task_names == ("door", "ramp")
    assert [len(inputs.validation.get_labelled_rows(index)) for index in (0, 1)] == [0, 12]


def read_added_task(directory, datatype, **arrays):
    model = load_model(ModelSpec((DOOR,), input_shape=(8, 8), input_datatype=datatype))
    (directory / "model").write_bytes(model.serialize(model.initialize_weights(0)))
    np.savez(directory / "data.npz", labels_ramp=np.arange(20) % 2, **arrays)
    return read_model_inputs(
        ModelSources(weights_file=directory / "model", dataset=directory / "data.npz")
    )


@pytest.mark.parametrize(("datatype", "dtype"), [("UINT8", np.int64), ("FP32", np.uint8)])
def test_a_dataset_of_another_datatype_than_the_model_file_is_refused(tmp_path, datatype, dtype):
    with pytest.raises(InputError, match=f"expected {datatype}"):
        read_added_task(tmp_path, datatype, inputs=np.ones((20, 8, 8), dtype))


def read_with_unstated_input(directory, datatype, dtype, task_name, image_shape=None):
    """The labels are the answers of a format 1 version with inputs of `datatype`."""
    spec = ModelSpec((TaskSpec("door", 4),), input_shape=(8, 8), input_datatype=datatype)
    model = load_model(spec)
    weights = model.initialize_weights(0)
    (directory / "model").write_bytes(model.serialize_version(weights))
    inputs = np.random.default_rng(0).integers(256, size=(200, 8, 8)).astype(model.input_dtype)
    labels = model.predict(weights, inputs, np.zeros(200, int)).probabilities.argmax(1)
    arrays = {"inputs": inputs.astype(dtype), f"labels_{task_name}": labels}
    np.savez(directory / "data.npz", **arrays)
    sources = ModelSources(
        weights_file=directory / "model",
        dataset=directory / "data.npz",
        dataset_options=DatasetOptions(image_shape=image_shape),
    )
    return read_model_inputs(sources).model.spec.input_datatype


@pytest.mark.parametrize("task_name", ["door", "ramp"])
@pytest.mark.parametrize(
    ("datatype", "dtype", "image_shape"),
    [("UINT8", np.int64, None), ("UINT8", np.int64, (8, 8)), ("FP32", np.uint8, None)],
)
def test_dataset_does_not_replace_the_datatype_of_a_file_that_states_no_input(
    tmp_path, datatype, dtype, image_shape, task_name
):
    with pytest.raises(InputError, match="does not state whether its input is UINT8"):
        read_with_unstated_input(tmp_path, datatype, dtype, task_name, image_shape)


@pytest.mark.parametrize(
    "arguments",
    [("UINT8", np.uint8, "door"), ("FP32", np.int64, "door"), ("UINT8", np.uint8, "ramp", (8, 8))],
)
def test_labels_or_an_image_size_confirm_an_unstated_datatype(tmp_path, arguments):
    assert read_with_unstated_input(tmp_path, *arguments) == arguments[0]


def read_with_scale_invariant_task(directory, datatype, dtype, label_counts, force=False, offset=0):
    """The version's answers to `door` are equal in both datatypes, and those to `light` differ."""
    tasks = (TaskSpec("door", 2), TaskSpec("light", 4))
    model = load_model(ModelSpec(tasks, input_shape=(8, 8), input_datatype=datatype))
    weights = model.initialize_weights(0)
    weights = {**weights, HEAD_BIAS: np.array([0, 1e9, 0, 0, 0, 0], np.float32)}
    (directory / "model").write_bytes(model.serialize_version(weights))
    inputs = np.random.default_rng(0).integers(256, size=(600, 8, 8)).astype(model.input_dtype)
    rows = np.arange(600)
    arrays = {"inputs": inputs.astype(dtype) + offset, "labels_ramp": rows % 2}
    for index, label_count in enumerate(label_counts):
        labels = model.predict(weights, inputs, np.full(600, index)).probabilities.argmax(1)
        arrays[f"labels_{tasks[index].name}"] = np.where(rows < label_count, labels, -1)
    np.savez(dataset := directory / "data.npz", **arrays)
    sources = ModelSources(weights_file=directory / "model", dataset=dataset, force=force)
    return read_model_inputs(sources).model.spec.input_datatype


@pytest.mark.parametrize("label_counts", [(600,), (600, 150)])
@pytest.mark.parametrize(("datatype", "dtype"), [("UINT8", np.float32), ("FP32", np.uint8)])
def test_scale_invariant_task_does_not_confirm_a_datatype(tmp_path, datatype, dtype, label_counts):
    with pytest.raises(InputError, match="does not state whether its input is UINT8"):
        read_with_scale_invariant_task(tmp_path, datatype, dtype, label_counts)


@pytest.mark.parametrize("offset", [-0.4, 0.001])
@pytest.mark.parametrize("label_counts", [(600,), (600, 150)])
def test_out_of_range_pixels_do_not_confirm_a_datatype(tmp_path, offset, label_counts):
    with pytest.raises(InputError, match="does not state whether its input is UINT8"):
        read_with_scale_invariant_task(tmp_path, "UINT8", np.float32, label_counts, offset=offset)


@pytest.mark.parametrize("arguments", [((100, 100), False), ((100,), True)])
def test_labels_outside_the_gate_confirm_a_datatype(tmp_path, arguments):
    assert read_with_scale_invariant_task(tmp_path, "UINT8", np.uint8, *arguments) == "UINT8"


def test_a_dataset_does_not_rename_the_input_of_a_model_file(tmp_path):
    inputs = read_added_task(tmp_path, "UINT8", inputs=np.ones((20, 8, 8), np.uint8))
    assert inputs.model.spec.input_name == "image"


def test_a_model_file_with_another_input_name_gets_the_name_of_the_fleet():
    tasks = (TaskSpec("door", 2, class_names=("closed", "open")),)
    source, fleet = (load_model(ModelSpec(tasks, input_name=name)) for name in ("image", "input"))
    weights = source.initialize_weights(0)
    published = fleet.deserialize(source.serialize(weights))
    assert fleet.serialize_version(published) == fleet.serialize_version(weights)


def test_multi_label_columns_of_an_archive_are_a_mask_and_never_class_numbers(tmp_path):
    task = TaskSpec("routes", 3, kind="multi_label", class_names=("1", "2", "3"))
    path, spec = tmp_path / "data.npz", ModelSpec((task,), input_shape=(8, 8))
    np.savez(path, images=PIXELS[:1], multilabels_routes=[[0, 1, 1]])
    (labels,) = read_dataset_for_model(path, spec).labels
    assert labels.tolist() == [task.encode_label([False, True, True])]
    np.savez(path, images=PIXELS[:1], multilabels_routes=[[1, 2]])
    with pytest.raises(InputError, match="only 0 and 1"):
        read_dataset_for_model(path, spec)


@pytest.mark.parametrize(
    ("inputs", "door_labels"),
    [
        (PIXELS, np.full(4, -1)),
        (PIXELS[..., None], LABELS),
        (PIXELS.reshape(4, 4, 2, 8), LABELS),
        (PIXELS / np.float32(255), LABELS),
    ],
)
def test_a_model_reads_the_gate_file_that_was_written_for_it(tmp_path, inputs, door_labels):
    datatype = "UINT8" if inputs.dtype == np.uint8 else "FP32"
    spec = ModelSpec((DOOR, SEAT), input_shape=inputs.shape[1:], input_datatype=datatype)
    write_dataset(tmp_path / "gate.npz", spec, LabelledData(inputs, (door_labels, LABELS)))
    data = read_dataset_for_model(tmp_path / "gate.npz", spec)
    np.testing.assert_array_equal(data.inputs, inputs, strict=True)
    np.testing.assert_array_equal(data.labels, (door_labels, LABELS))


@pytest.mark.parametrize(
    ("title", "cell"), [("source", "no image"), ("cam01", "missing"), ("", "missing")]
)
def test_a_first_row_without_an_image_does_not_become_the_header(tmp_path, title, cell):
    rows = f"{title},crowding,light\n{cell},unclear,dusk\nno/0.png,low,day\nno/1.png,high,night\n"
    (write_class_directories(tmp_path) / "labels.csv").write_text(rows)
    with pytest.raises(InputError, match="line 1 or line 2"):
        read_dataset(tmp_path, DatasetOptions(image_shape=(2, 2)))


def write_comparing_model(path):
    """`door` compares two pixels, which no scale changes, but rounding and clipping do."""
    tasks = (TaskSpec("door", 2), TaskSpec("light", 4))
    model = load_model(ModelSpec(tasks, input_shape=(8, 8), input_datatype="UINT8"))
    weights = {
        name: np.eye(*tensor.shape, dtype=np.float32) if tensor.ndim == 2 else 0 * tensor
        for name, tensor in model.initialize_weights(0).items()
    }
    weights["layers.0.weight"][:2, :2] = [[1, -1], [-1, 1]]
    path.write_bytes(model.serialize_version(weights))


@pytest.mark.parametrize("scale", [1 / 255, 4, 16, 257])
def test_floats_on_another_scale_do_not_confirm_a_datatype(tmp_path, scale):
    write_comparing_model(tmp_path / "model")
    inputs = np.random.default_rng(0).integers(256, size=(600, 8, 8)).astype(np.float32) * scale
    inputs[::20, 7, 7] += 2
    labels = (inputs[:, 0, 1] > inputs[:, 0, 0]).astype(int)
    np.savez(tmp_path / "data.npz", inputs=inputs, labels_door=labels, labels_ramp=labels)
    sources = ModelSources(weights_file=tmp_path / "model", dataset=tmp_path / "data.npz")
    with pytest.raises(InputError, match="does not state whether its input is UINT8"):
        read_model_inputs(sources)


@pytest.mark.parametrize(("mean", "deviation"), [(127.5, 73.9), (127.5, 127.5), (110, 1), (33, 78)])
def test_standardised_floats_do_not_confirm_a_datatype(tmp_path, mean, deviation):
    write_comparing_model(tmp_path / "model")
    pixels = np.random.default_rng(0).integers(256, size=(600, 8, 8)).astype(np.float32)
    inputs = (pixels - mean) / deviation
    labels = (inputs[:, 0, 1] > inputs[:, 0, 0]).astype(int)
    np.savez(tmp_path / "data.npz", inputs=inputs, labels_door=labels, labels_ramp=labels)
    sources = ModelSources(weights_file=tmp_path / "model", dataset=tmp_path / "data.npz")
    with pytest.raises(InputError, match="does not state whether its input is UINT8"):
        read_model_inputs(sources)
