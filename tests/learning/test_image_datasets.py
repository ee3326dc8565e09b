import io
import struct
import warnings
import zlib

import numpy as np
import pytest
from PIL import Image

from mirabel.common.errors import InputError
from mirabel.learning.datasets.datasets import (
    DatasetOptions,
    align_labels,
    read_dataset,
    read_dataset_for_model,
)
from mirabel.learning.datasets.images import decode_image, open_image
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
        CLEAN_TABLE.replace(",3,", ",\uff13,").replace("wet", "\uff37et."),
        "\ufeff" + CLEAN_TABLE.replace("\n", "\r\n"),
        CLEAN_TABLE.replace("pram;dog", '"pram, dog"').replace(",NA", ",N/A").upper(),
        "sep=;\n" + CLEAN_TABLE.replace(";", "|").replace(",", ";"),
        "Survey, January\n,,,\n" + CLEAN_TABLE.replace(",", "\t") + "\t\t\t\n\n",
        "Survey,,,\nExported,today,,\n" + CLEAN_TABLE.replace("\n", ",\n").replace(",", " , "),
        CLEAN_TABLE.replace("day/", "").replace("night/", "C:\\Users\\me\\night\\"),
        CLEAN_TABLE.replace("day/", "frames/day/").replace("night/", "frames/night/"),
        CLEAN_TABLE.replace("pram;dog", '"{""choices"": [""Pram"", ""D\\u006fg""]}"'),
        CLEAN_TABLE.replace("pram;dog", "\"{'pram', 'dog'}\"").replace("dry,,", "dry,<NA>,set()"),
        CLEAN_TABLE.replace("pram;dog", "['pram' 'dog']").replace("wet", "['wet']"),
        CLEAN_TABLE.replace("pram;dog", "\"(np.str_('pram'), np.str_('dog'))\""),
        CLEAN_TABLE.replace("pram;dog", "pram;\u00a0dog\u200b").replace("wet", "wet\u00a0"),
        CLEAN_TABLE.replace("objects", "objects,notes")
        .replace("dog", 'dog,"two\nlines, a.png?"')
        .replace("dry,,", "dry,,,")
        .replace("NA", "NA,"),
        "Exported,by,the,depot\n" + CLEAN_TABLE,
        "Survey 2026,by,the,depot\n" + CLEAN_TABLE.replace("file", "id"),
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
        (",12,", ",1.200,", "line 4: people = '1.200': expected a whole number"),
        (",12,", ",many,", "line 4: people = 'many': expected a whole number"),
        (",12,", ",99999,", "line 4: .* from 0 to 10000"),
        ("dry", "#REF!", "line 3: weather = '#REF!': has a control character or a formula's error"),
        (",12,NA", ",12", "line 4 has 3 cells, expected 4"),
        ("pram;dog", "pram,dog", "line 2 has 5 cells, expected 4"),
        ("day/b.png", "night/b.png", "line 3: 'night/b.png' is not an image file"),
        ("day/b.png", "day/a.png", "lines 2 and 3 give 'a.png' different labels for weather"),
        ("day/b.png", "day/._a.png", r"\._a\.png.*not a JPEG, PNG"),
        ("dry", "wet", "only the class 'wet'"),
        ("pram;dog", '"pram;dog', "line 2: a quoted cell contains the row 'day/b.png"),
        ("pram;dog\nday/b.png,dry,,", '"pram\nday/b.png,dry,,dog"', "line 2: a quoted cell"),
        ("day/a.png", "", "line 2: '' is not an image file"),
        ("day/a.png", "frame", "line 2: 'frame' is not an image file"),
        ("day/a.png", "day/a.raw", "line 2: 'day/a.raw' is not an image file"),
        ("file,weather,people,objects\nday/a.png,wet", ",dry", "expected a header"),
        ("day/b.png", "other/day/b.png", "line 3: .* differs from line 2"),
        ("day/b.png", "b.png", "line 3: 'b.png' differs from line 2: .* subdirectory"),
        ("file,weather,people,objects", "id,weather,people,objects\nno image,wet,1,dog", "line 2"),
        ("pram;dog", '"tensor([0, 1])"', "line 2: objects = .* is not a list of classes"),
        ("pram;dog", "\"c('pram', 'dog')\"", "line 2: objects = .* is not a list of classes"),
        ("pram;dog", '"{""x"": 3}"', "line 2: objects = .* is not a list of classes"),
        ("wet", "['wet' 'dry']", "line 2: weather = .* has 2 classes"),
        (";dog\nday/b.png,dry,,", " dog\nday/b.png,dry,,pram\nday/b.png,,,dog", "with semicolons"),
        ("wet,3,pram;dog\nday/b.png,dry", "1,3,dog\nday/b.png,-1", "only -1 and 1"),
    ],
)
def test_an_invalid_table_names_the_cause(directory, old, new, message):
    with pytest.raises(InputError, match=message):
        read_table(directory, CLEAN_TABLE.replace(old, new))


def read_column(directory, cells, kind="classification", known_task=None):
    """Return the task and the labels of up to three cells."""
    files = ("day/a.png", "day/b.png", "night/c.png")
    rows = [f'{file},"{cell}"\n' for file, cell in zip(files, cells, strict=False)]
    known_tasks = (known_task,) if known_task else ()
    options = DatasetOptions(image_shape=(2, 2), task_kinds={"a": kind}, known_tasks=known_tasks)
    spec, data = read_table(directory, "file,a\n" + "".join(rows), options)
    tasks = known_tasks or spec.tasks
    return tasks[0], align_labels(tasks, spec.tasks, data).labels[0].tolist()


def test_spellings_of_a_class_are_one_class(directory):
    task, labels = read_column(directory, ["Caf\u00e9 stop", "cafe\u0301\u00a0stop", "2.0"])
    assert (task.class_names, labels) == (("2", "caf\u00e9 stop"), [1, 1, 0])


def test_a_name_with_brackets_or_a_period_stays_one_class(directory):
    names = ("(0-5)", "(1) low (day)")
    assert read_column(directory, names)[0].class_names == names
    # Release 0.2.0 made classes of these cells.
    task = TaskSpec("a", 4, class_names=("1.0", "[0, 5]", "St", "st."))
    assert read_column(directory, ["1.0", "[0, 5]", "st."], known_task=task)[1] == [0, 1, 3]
    assert task.find_class_name("ST") is None


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        (["[0, 0, 1]", "[1, 1, 0]"], [0b100, 0b011]),
        (["[0. 1.]", "[1. 1.]"], [0b10, 0b11]),
        (["[False, True]", "[ True False]"], [0b10, 0b01]),
        (["(0, 1)", "(2,)"], [0b011, 0b100]),
        (["0;1", "1", "none"], [0b11, 0b10, 0]),
    ],
)
def test_a_column_of_masks_is_told_from_one_of_indices(directory, cells, expected):
    assert read_column(directory, cells, "multi_label")[1] == expected


def test_a_mask_that_does_not_fit_is_an_error(directory):
    with pytest.raises(InputError, match=r"line 2: .* could be a mask"):
        read_column(directory, ["[0, 0, 1]", "[2]"], "multi_label")
    with pytest.raises(InputError, match="mask of 2 classes, expected 3"):
        read_column(
            directory, ["[0, 1]", "[1, 1]"], "multi_label", TaskSpec("a", 3, kind="multi_label")
        )


def test_numbers_are_the_names_of_a_models_classes_or_are_refused(directory):
    task = TaskSpec("a", 3, class_names=("1", "2", "3+"))
    assert read_column(directory, ["1", "2.0", "2"], known_task=task)[1] == [0, 1, 1]
    assert read_column(directory, ["3+"], known_task=task)[1] == [2]
    with pytest.raises(InputError, match=r"line 3: .* 1 could be the class '1'"):
        read_column(directory, ["0", "1"], known_task=task)
    path, spec = directory / "a.npz", ModelSpec((task,), input_shape=(2, 2))
    np.savez(path, images=np.zeros((2, 2, 2), np.uint8), labels_a=[1, 2])
    with pytest.raises(InputError, match="add classes_a"):
        read_dataset_for_model(path, spec)
    assert read_dataset_for_model(path, spec, exact=False).labels[0].tolist() == [1, 2]


def test_paths_of_another_machine_are_found_among_files_with_one_name(directory):
    (directory / "day/b.png").rename(directory / "night/a.png")
    (directory / "day").rename(directory / "e\u0301te\u0301")  # as macOS stores it
    text = "file,a\nC:\\data\\NIGHT\\a.png,x\nC:\\data\\\u00e9t\u00e9\\a.png,y\n"
    _, data = read_table(directory, text, DatasetOptions(image_shape=(2, 2)))
    assert data.inputs[:, 0, 0].tolist() == [20, 10]


def test_every_file_in_a_class_directory_is_read_or_reported(directory, capsys):
    (directory / "NA").mkdir()
    for suffix in ("webp", "bmp", "jfif", "tiff"):
        Image.new("L", (8, 8)).save(directory / "NA" / f"d.{suffix}")
    (directory / "day" / "a.json").touch()
    for name in ("Thumbs.db", "Icon\r", "a.png:Zone.Identifier", "@eaDir/a.png/thumbnail.png"):
        (directory / "day" / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / "day" / name).touch()
    spec, data = read_dataset(directory, DatasetOptions(image_shape=(2, 2)))
    assert spec.tasks[0].class_names == ("day", "na", "night")
    assert np.bincount(data.labels[0]).tolist() == [2, 4, 1]
    assert "not images, and are not read: 1, such as day/a.json" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("paths", "message"),
    [
        (["train/a/1.png", "Valid/b/2.png"], "pass .*train as --dataset"),
        (["train2017/1.png", "val2017/2.png"], "pass .*train2017 as --dataset"),
        (["seg_train/a/1.png", "seg_pred/2.png"], "pass .*seg_train as --dataset"),
        (["Training_set/1.png", "Test Set/2.png"], "pass .*Training_set as --dataset"),
        (["bus1/a/1.png", "bus1/b/2.png", "bus2/a/3.png"], "both bus1 and bus2 hold 'a'"),
        (["a/1.png", "b/2.png", "c/notes.txt"], "'c' holds no image"),
        (["a/1.png", "b/2.png", "b/3.raw"], r"3\.raw.*not a JPEG"),
        (["a/1.png", "b/2.png", "3.png"], "3.png is in no class directory"),
    ],
)
def test_directories_that_are_not_plainly_classes_are_an_error(tmp_path, paths, message):
    for path in (tmp_path / name for name in paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(encode_image(Image.new("L", (2, 2)), "PNG") * (path.suffix == ".png"))
    with pytest.raises(InputError, match=message):
        read_dataset(tmp_path)


def test_classes_may_resemble_splits_and_share_one_subdirectory(tmp_path):
    names = ("test pattern", "train", "train station")
    for name in names:
        (tmp_path / name / "images").mkdir(parents=True)
        Image.new("L", (2, 2)).save(tmp_path / name / "images/1.png")
    assert (
        read_dataset(tmp_path, DatasetOptions(image_shape=(2, 2)))[0].tasks[0].class_names == names
    )


def test_columns_that_are_not_read_are_reported(directory, capsys):
    read_table(directory, CLEAN_TABLE, DatasetOptions(task_kinds={"weather": "classification"}))
    assert "the columns people, objects are not read" in capsys.readouterr().err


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


def encode_16_bit_png(pixels):
    """Pillow cannot write 16-bit colour."""
    header = struct.pack(">IIBBBBB", *pixels.shape[1::-1], 16, 2 * (pixels.ndim == 3), 0, 0, 0)
    rows = b"".join(b"\0" + row.astype(">u2").tobytes() for row in pixels)
    chunks = (b"IHDR" + header, b"IDAT" + zlib.compress(rows), b"IEND")
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        (len(chunk) - 4).to_bytes(4) + chunk + zlib.crc32(chunk).to_bytes(4) for chunk in chunks
    )


@pytest.mark.parametrize("shape", [(4, 4), (4, 4, 3)])
def test_10_bit_values_in_a_16_bit_image_are_an_error(shape):
    with pytest.raises(InputError, match="no value above 1023"):
        decode_image(encode_16_bit_png(np.full(shape, 1023)), (2, 2))
    assert (decode_image(encode_16_bit_png(np.full(shape, 1023 << 6)), (2, 2)) == 255).all()


@pytest.mark.parametrize("shape", [(4, 4), (4, 4, 3)])
def test_14_bit_values_in_a_single_16_bit_image_are_an_error(shape):
    with pytest.raises(InputError, match="no value above 16383"):
        decode_image(encode_16_bit_png(np.full(shape, 16_383)), (2, 2))
    assert (decode_image(encode_16_bit_png(np.full(shape, 16_384)), (2, 2)) == 64).all()


@pytest.mark.parametrize(("interpretation", "expected"), [(0, 64), (1, 191)])
def test_16_bit_tiff_states_whether_zero_is_white(interpretation, expected):
    tags = {256: 1, 257: 1, 258: 16, 262: interpretation, 273: 8, 277: 1, 279: 2}
    content = b"II*\0" + struct.pack("<IHH", 10, 191 << 8, len(tags))
    content += b"".join(struct.pack("<HHII", tag, 3, 1, value) for tag, value in tags.items())
    image = open_image(content + bytes(4), formats=("TIFF",))
    assert (decode_image(image, (2, 2)) == expected).all()


def test_10_bit_values_in_a_16_bit_colour_tiff_are_an_error():
    """Pillow cannot write one. The bit depths are at offset 8, and the one pixel at 14."""
    tags = {256: 1, 257: 1, 258: 8, 262: 2, 273: 14, 277: 3, 279: 6}
    content = b"II*\0" + struct.pack("<I7H", 20, *[16] * 3, *[1023] * 3, len(tags))
    for tag, value in tags.items():
        content += struct.pack("<HHII", tag, 3, 3 if tag == 258 else 1, value)
    with pytest.raises(InputError, match="no value above 1023"):
        decode_image(open_image(content + bytes(4), formats=("TIFF",)), (2, 2))


@pytest.mark.parametrize("image_format", ["JPEG", "PNG"])
def test_malformed_exif_does_not_hide_good_pixels(image_format):
    exif = Image.Exif()
    exif[0x0112], exif[0x010F] = 6, "camera maker"
    content = exif.tobytes()
    cut = [content[:length] for length in range(6, len(content))]
    flipped = [content[:index] + b"\xff" + content[index + 1 :] for index in range(6, len(content))]
    for damaged in cut + flipped:
        file = encode_image(Image.new("L", (8, 8), 128), image_format, exif=damaged)
        with warnings.catch_warnings(action="ignore"):
            assert (decode_image(file, (2, 2)) == 128).all()


def test_a_truncated_image_or_another_format_is_an_input_error():
    image = Image.effect_noise((64, 64), 50)
    for content in (encode_image(image, "JPEG")[:900], encode_image(image, "BMP"), b""):
        with pytest.raises(InputError):
            decode_image(content, (8, 8))


@pytest.mark.parametrize(("filler", "message"), [("\n", "lines"), ("," * 16, "cells")])
def test_a_table_past_a_limit_is_refused_before_it_is_parsed(directory, filler, message):
    with pytest.raises(InputError, match=f"exceeds the limit of [0-9]+ {message}"):
        read_table(directory, CLEAN_TABLE + filler * 1_000_001)


@pytest.mark.parametrize("mask", ["[True, False, True]", "1;0;1"])
def test_empty_cell_in_a_column_of_masks_has_no_class(directory, mask):
    options = DatasetOptions(image_shape=(2, 2), task_kinds={"a": "multi_label"})
    spec, data = read_table(directory, f'file,a\nday/a.png,\nday/b.png,"{mask}"\n', options)
    assert spec.tasks == (TaskSpec("a", 3, kind="multi_label"),)
    assert data.labels[0].tolist() == [0, 0b101]


@pytest.mark.parametrize("other", ["true;false", "blurred"])
def test_mask_among_other_cells_is_refused(directory, other):
    text = CLEAN_TABLE.replace("pram;dog", "true;false;true").replace("NA", other)
    with pytest.raises(InputError, match=r"line 2: .* could be a mask"):
        read_table(directory, text)


def test_surplus_cell_that_shifts_a_class_into_the_next_column_is_refused(directory):
    text = "file,objects,notes\nday/a.png,pram,\nday/b.png,pram,dog,\n"
    options = DatasetOptions(image_shape=(2, 2), task_kinds={"objects": "multi_label"})
    with pytest.raises(InputError, match="line 3 has 4 cells, expected 3"):
        read_table(directory, text, options)
    text = "file,objects,notes\nday/a.png,pram,,\nday/b.png,dog,,\n"
    assert read_table(directory, text, options)[1].labels[0].tolist() == [0b10, 0b01]
