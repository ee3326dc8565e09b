import io

import numpy as np
import pytest
from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import DatasetOptions, read_dataset, read_dataset_for_model
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.spec import ModelSpec, TaskSpec

KINDS = {"weather": "classification", "people": "count", "objects": "multi_label"}
OPTIONS = DatasetOptions(image_shape=(4, 6, 3), task_kinds=KINDS)
CLEAN_TABLE = """file,weather,people,objects
day/a.png,wet,3,pram;dog
day/b.png,dry,,
night/c.png,,12,NA
"""
EXPECTED_LABELS = [[1, 0, -1], [3, -1, 12], [0b11, 0, -1]]


@pytest.fixture
def directory(tmp_path):
    for name, brightness in (("day/a.png", 10), ("day/b.png", 20), ("night/c.png", 30)):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        Image.new("L", (40, 30), brightness).save(tmp_path / name)
    (tmp_path / "day" / "._a.png").write_bytes(b"resource fork")
    return tmp_path


def read_table(directory, text, options=OPTIONS):
    (directory / "labels.csv").write_bytes(text.encode())
    return read_dataset(directory, options)


@pytest.mark.parametrize(
    "text",
    [
        CLEAN_TABLE,
        CLEAN_TABLE.replace(",12,", ",1.200e+01,"),
        "\ufeff" + CLEAN_TABLE.replace("\n", "\r\n"),
        CLEAN_TABLE.replace("pram;dog", '"pram, dog"').replace(",NA", ",N/A").upper(),
        "sep=;\n" + CLEAN_TABLE.replace(";", "|").replace(",", ";"),
        "Survey, January\n,,,\n" + CLEAN_TABLE.replace(",", "\t") + "\t\t\t\n\n",
        "Survey,,,\nExported,today,,\n" + CLEAN_TABLE.replace("\n", ",\n").replace(",", " , "),
        CLEAN_TABLE.replace("day/", "").replace("night/", "C:\\Users\\me\\night\\"),
        CLEAN_TABLE.replace("pram;dog", "pram") + "day/a.png,wet,,dog\n",
        ",file,weather,people,objects,notes\n0,day/a.png,wet,3.0,\"['dog', 'pram']\",blurred\n"
        "1,day/b.png,dry,,[],\n2,night/c.png,,12.0,nan,\n",
    ],
)
def test_common_ways_of_saving_a_table_give_the_same_data(directory, text):
    spec, data = read_table(directory, text)
    assert spec.tasks == (
        TaskSpec("weather", 2, class_names=("dry", "wet")),
        TaskSpec("people", kind="count"),
        TaskSpec("objects", 2, kind="multi_label", class_names=("dog", "pram")),
    )
    assert np.stack(data.labels).tolist() == EXPECTED_LABELS
    assert (data.inputs.shape, data.inputs[:, 0, 0, 0].tolist()) == ((3, 4, 6, 3), [10, 20, 30])


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("file,weather,people,objects\n", "", "expected a header"),
        ("people", "persons", "no column 'people'; the columns are weather, persons, objects"),
        ("people", "Weather", "'weather' appears twice"),
        (",12,", ",1.200,", "line 4: people = '1.200', expected a whole number"),
        (",12,", ",many,", "line 4: people = 'many', expected a whole number"),
        (",12,", ",99999,", "line 4: .* from 0 to 10000"),
        ("dry", "#REF!", "line 3: weather = '#ref!' has a control character or a formula's error"),
        (",12,NA", ",12", "line 4 has 3 cells, expected 4"),
        ("pram;dog", "pram,dog", "line 2 has 5 cells, expected 4"),
        ("day/b.png", "night/b.png", "line 3: 'night/b.png' is not an image file"),
        ("day/b.png", "day/a.png", "lines 2 and 3 give 'a.png' different labels for weather"),
        ("day/b.png", "day/._a.png", r"\._a\.png.*not a JPEG or PNG"),
        ("dry", "wet", "only the class 'wet'"),
    ],
)
def test_an_invalid_table_names_the_cause(directory, old, new, message):
    with pytest.raises(InputError, match=message):
        read_table(directory, CLEAN_TABLE.replace(old, new))


def test_a_column_that_is_not_classes_needs_the_task_option(directory):
    with pytest.raises(InputError, match=r"looks like a list; .* --task objects=multi-label"):
        read_table(directory, CLEAN_TABLE, DatasetOptions())
    text = "file,taken\n" + "".join(f"day/a.png,08:{minute:02}\n" for minute in range(30))
    with pytest.raises(InputError, match="'taken' has 30 distinct values"):
        read_table(directory, text, DatasetOptions())


def test_a_file_name_that_matches_two_images_is_an_error(directory):
    Image.new("L", (4, 4)).save(directory / "night" / "a.png")
    with pytest.raises(InputError, match=r"could be day/a\.png or night/a\.png"):
        read_table(directory, CLEAN_TABLE.replace("day/", ""))


def test_directories_are_classes_when_there_is_no_table(directory):
    options = DatasetOptions(image_shape=(2, 2), task_kinds={"light": "classification"})
    spec, data = read_dataset(directory, options)
    assert spec.tasks == (TaskSpec("light", 2, class_names=("day", "night")),)
    assert data.labels[0].tolist() == [0, 0, 1]


def test_classes_are_matched_to_a_model_by_name(directory):
    (directory / "labels.csv").write_text(CLEAN_TABLE)
    objects = TaskSpec("Objects", 3, kind="multi_label", class_names=("Pram", "cone", "dog"))
    weather = TaskSpec("weather", 2, class_names=("snow", "wet"))
    spec = ModelSpec((objects, weather, TaskSpec("absent", 2)), input_shape=(2, 2))
    data = read_dataset_for_model(directory, spec, exact=False)
    assert np.stack(data.labels).tolist() == [[0b101, 0, -1], [1, -1, -1], [-1, -1, -1]]
    with pytest.raises(InputError, match="weather contains the class 'dry'"):
        read_dataset_for_model(directory, ModelSpec((objects, weather), input_shape=(2, 2)))


def encode_image(image, image_format, **options):
    buffer = io.BytesIO()
    image.save(buffer, image_format, **options)
    return buffer.getvalue()


def test_every_encoding_of_an_image_gives_the_same_pixels():
    pixels = np.zeros((64, 96), np.uint8)
    pixels[:32, :48] = 200
    image, exif = Image.fromarray(pixels), Image.Exif()
    exif[0x0112] = 6  # Orientation: turn clockwise to view
    expected = decode_image(encode_image(image, "PNG"), (8, 12, 3))
    assert expected[[0, 0, 7], [0, 11, 0], 1].tolist() == [200, 0, 0]
    for content in (
        encode_image(image.convert("P"), "PNG"),
        encode_image(image.convert("RGBA"), "PNG"),
        encode_image(Image.fromarray(pixels.astype(np.uint16) * 257), "PNG"),
        encode_image(image.convert("CMYK"), "JPEG", quality=95, progressive=True),
        encode_image(image.transpose(Image.Transpose.ROTATE_90), "JPEG", quality=95, exif=exif),
    ):
        np.testing.assert_allclose(decode_image(content, (8, 12, 3)), expected, atol=12)


def test_a_truncated_image_or_another_format_is_an_input_error():
    image = Image.effect_noise((64, 64), 50)
    for content in (encode_image(image, "JPEG")[:900], encode_image(image, "BMP"), b""):
        with pytest.raises(InputError):
            decode_image(content, (8, 8))


@pytest.mark.parametrize(("filler", "message"), [("\n", "lines"), ("," * 16, "cells")])
def test_a_table_past_a_limit_is_refused_before_it_is_parsed(directory, filler, message):
    with pytest.raises(InputError, match=f"exceeds the limit of [0-9]+ {message}"):
        read_table(directory, CLEAN_TABLE + filler * 1_000_001)
