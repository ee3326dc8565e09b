import errno
from pathlib import Path
from unittest.mock import Mock

import pytest

from mirabel.common.errors import InputError, OperationError
from mirabel.common.structs import Identifier, PositiveFloat, Settings
from mirabel.common.toml_files import FILE_BYTES_MAX, encode_toml, read_toml


class Link(Settings, frozen=True):
    rate: PositiveFloat = 1.0


class Example(Settings, frozen=True):
    data_dir: Path
    links: tuple[Link, ...] = ()
    name: Identifier | None = None


def read_example(directory, content):
    path = directory / "example.toml"
    path.write_bytes(content)
    return read_toml(path, Example)


def test_reads_byte_order_mark_crlf_and_relative_paths(tmp_path):
    content = b'\xef\xbb\xbfdata_dir = "state"\r\n\r\n[[links]]\r\nrate = 2\r\n'
    assert read_example(tmp_path, content) == Example(tmp_path / "state", (Link(2.0),))


def test_round_trip(tmp_path):
    expected = Example(tmp_path / 'a "quoted" name', (Link(0.5), Link()))
    assert read_example(tmp_path, encode_toml(expected)) == expected


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        (b'data_dir = "a"\n[[links]]\nrate = -3', "links[0].rate = -3"),
        (b'data_dir = "a"\n[[links]]\nrate = nan', "links[0].rate = nan"),
        (b'data_dir = "a"\n[[links]]\nraet = 3', "raet"),
        (b"data_dir = 4", "data_dir = 4"),
        (b'data_dir = "a"\nname = "bus 17"', "name = 'bus 17': Expected 1 to 64 letters"),
        (b"", "data_dir"),
        (b"data_dir = ", "invalid TOML"),
        ('data_dir =\u00a0"a"'.encode(), r"before '\xa0"),
        (b"a = " + b"[" * 5000, "invalid TOML"),
        ('data_dir = "a"'.encode("utf-16"), "UTF-8"),
        (b"#" * (FILE_BYTES_MAX + 1), "limit"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_error_names_the_file_and_the_cause(tmp_path, content, expected_text):
    with pytest.raises(InputError, match=r"example\.toml") as error:
        read_example(tmp_path, content)
    assert expected_text in str(error.value)


def test_failed_read_is_not_reported_as_invalid_input():
    path = Mock(**{"open.side_effect": OSError(errno.EIO, "Input/output error")})
    with pytest.raises((InputError, OperationError), match="Input/output error") as raised:
        read_toml(path, dict)
    assert raised.type is OperationError
