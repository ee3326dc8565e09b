"""The vectorized conversion of JSON pixels, against the standard library's parser."""

import json

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from mirabel.box.serving.inputs import convert_group
from mirabel.box.serving.pixel_text import PixelText, convert_texts

IMAGES = np.random.default_rng(0).integers(0, 256, (100, 784), np.uint8)


def create_text(text, value_count):
    return PixelText(text, (1, value_count), value_count)


def encode_image(image, separator=b","):
    return create_text(separator.join(b"%d" % value for value in image), len(image))


FILLER = encode_image(IMAGES[:4].ravel())
TOKENS = [*b"0 1 2 5 6 9 25 255 256 , , , - . e / : [".split(), b" ", b", ", b"\xb0"]


def parse_values(text):
    try:
        return bytes(json.loads(b"[%b]" % text))
    except (ValueError, TypeError):
        return None


@pytest.mark.parametrize("separator", [b",", b", "])
def test_default_encodings_need_no_library(separator):
    assert convert_texts([encode_image(row, separator) for row in IMAGES]) == IMAGES.tobytes()


def test_only_canonical_integers_up_to_255_are_converted():
    tokens = {b"%0*d" % (width, value) for value in range(1300) for width in (1, 2, 3, 4)}
    converted = {token: convert_texts([FILLER, create_text(token, 1)]) for token in tokens}
    assert {token: values[-1] for token, values in converted.items() if values} == {
        b"%d" % value: value for value in range(256)
    }


@settings(max_examples=400, deadline=None)
@given(st.lists(st.sampled_from(TOKENS), max_size=6).map(b"".join))
def test_converted_text_is_valid_json_with_the_same_values(text):
    values = convert_texts([create_text(text, text.count(b",") + 1), FILLER])
    assert values is None or values == parse_values(text + b"," + FILLER.text)


def test_values_do_not_move_between_requests_whose_counts_are_wrong():
    parts = [create_text(b"1,2,3", 2), create_text(b"4", 2), FILLER]
    first, second, rows = convert_group(parts)
    assert (first.status, second.status, rows) == (400, 400, IMAGES[:4].tobytes())


@pytest.mark.parametrize("separator", [b",", b".0,"])
def test_each_text_of_a_group_gets_its_own_rows(separator):
    texts = [encode_image(row) for row in IMAGES]
    texts[71] = encode_image(IMAGES[71], separator)
    assert list(convert_group(texts)) == [row.tobytes() for row in IMAGES]
