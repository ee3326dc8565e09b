"""The syntax of one cell of a table: a value, or a list of values."""

import contextlib
import re

import msgspec

from mirabel.learning.model.spec import normalize_class_name

NUMBER_PATTERN = re.compile(r"[-+]?[0-9][0-9.,' ]*(e[-+]?[0-9]+)?")
SEPARATOR_PATTERN = re.compile(r"[;|,]")
NUMPY_SCALAR_PATTERN = re.compile(r"np\.(?:(?:u?int|float)[0-9]+\(([^()]*)\)|(True|False)_)")

# pandas writes the integers of a column with gaps as 3.0, and NumPy writes 3.000e+00.
# "1.000" could also mean a thousand.
_INTEGER_PATTERN = re.compile(
    r"\+?([0-9]{1,9})(?:[.,]00?)?|([0-9](?:\.[0-9]{1,20})?e\+?[0-9]{1,2})"
)
_COLLECTION_PATTERN = re.compile(
    r"""\[.*\]|\{.*\}|\((?:['"]|[0-9.]+,|np\.).*\)|(?:set)?\(\)""", re.DOTALL
)
_QUOTED_ITEM_PATTERN = re.compile(r"""(?:np\.str_\()?(?:'([^']*)'|"([^"]*)")\)?""")
_DAMAGED_CELL_PATTERN = re.compile(r"[\x00-\x1f\x7f]|^#[A-Za-z/0]+[!?]$")
_NOT_A_LIST = "is not a list of classes, such as pram;dog"


class _Choices(msgspec.Struct, forbid_unknown_fields=True):
    """A cell of Label Studio's CSV export."""

    choices: list[str]


_JSON_DECODER = msgspec.json.Decoder(list[str] | _Choices)


def split_cell(cell: str, is_list: bool, unwraps_scalars: bool) -> list[str]:
    """Return the normalized items, the empty ones included, or raise `ValueError`.

    Brackets make a list even without `is_list`. One separator may follow the last item.
    """
    if _COLLECTION_PATTERN.fullmatch(cell):
        items = _split_collection(cell, unwraps_scalars)
    elif is_list:
        items = [item.strip(" '\"") for item in _split_items(cell)]
        if any(sum(map(item.count, "([{")) != sum(map(item.count, ")]}")) for item in items):
            raise ValueError(_NOT_A_LIST)
    else:
        items = [cell]
    if any(_DAMAGED_CELL_PATTERN.search(item.strip()) for item in items):
        raise ValueError("has a control character or a formula's error")
    return list(map(_normalize_item, items))


def parse_integer(text: str) -> int | None:
    match = _INTEGER_PATTERN.fullmatch(text)
    number = float(match[1] or match[2]) if match else 0.5
    return int(number) if number.is_integer() else None


def _split_items(text: str) -> list[str]:
    *items, last = SEPARATOR_PATTERN.split(text)
    return [*items, last] if normalize_class_name(last) else items


def _split_collection(cell: str, unwraps_scalars: bool) -> list[str]:
    """Read JSON, or a list, set, tuple or array as Python prints it."""
    with contextlib.suppress(msgspec.MsgspecError):
        value = _JSON_DECODER.decode(cell)
        return value.choices if isinstance(value, _Choices) else value
    content = cell.removeprefix("set")[1:-1]
    quoted = [single or double for single, double in _QUOTED_ITEM_PATTERN.findall(content)]
    rest = _QUOTED_ITEM_PATTERN.sub("", content)
    if re.search(r"[^\s,]" if quoted else r"""[][{}:'"]""", rest):
        raise ValueError(_NOT_A_LIST)
    if quoted:
        return quoted
    if unwraps_scalars:
        rest = NUMPY_SCALAR_PATTERN.sub(r"\1\2", rest)
    words = rest.lower().split()
    is_array = "," not in rest and all(
        NUMBER_PATTERN.fullmatch(word) or word in ("true", "false", "nan") for word in words
    )
    items = words if is_array else _split_items(rest)
    return ["" if item.strip() == "None" else item for item in items]


def _normalize_item(item: str) -> str:
    """3.0 is the class 3, but 03 can be the name of a route."""
    name = normalize_class_name(item)
    number = None if name.isdigit() or name.startswith("+") else parse_integer(name)
    return name if number is None else str(number)
