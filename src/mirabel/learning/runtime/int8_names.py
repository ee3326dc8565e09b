"""Find the values of a graph that stored INT8 ranges name.

A name is `{scope}/{operator}_{count}_output_0`. Releases up to 0.4.0 took them from PyTorch's
TorchScript exporter, which also counted nodes that compute shapes, and used other operators for
some functions. The scopes, and the order of the rounded values in a scope, are the same.
"""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

_NAME_PATTERN = re.compile(r"(.*)/([A-Za-z0-9]+)(?:_([0-9]+))?_output_([0-9]+)")
_SCOPE_AND_OPERATOR = 2  # fields of `_Name`


class _Name(NamedTuple):
    scope: str
    operator: str
    position: tuple[int, int]
    text: str


def match_layers(stored_names: Collection[str], graph_names: Collection[str]) -> dict[str, str]:
    """Return the graph's name for each stored layer. Those may be only some of the graph's."""
    return _match_names(stored_names, graph_names, [_SCOPE_AND_OPERATOR])


def match_activations(
    stored_names: Collection[str], graph_names: Collection[str]
) -> dict[str, str]:
    """Return the graph's name for each stored one. Both have every value that INT8 can round."""
    return _match_names(stored_names, graph_names, [_SCOPE_AND_OPERATOR, 1, 0])


def _match_names(
    stored_names: Collection[str], graph_names: Collection[str], field_counts: list[int]
) -> dict[str, str]:
    """Pair the names that agree in so many leading fields, where there is only one way to do so."""
    if set(stored_names) <= set(graph_names):
        return {name: name for name in stored_names}
    stored, current = set(map(_parse_name, stored_names)), set(map(_parse_name, graph_names))
    matches: dict[_Name, _Name] = {}
    for field_count in field_counts:
        candidates = _group_names(current - set(matches.values()), field_count)
        for key, group in _group_names(stored - matches.keys(), field_count).items():
            is_ordered = field_count == _SCOPE_AND_OPERATOR or len(group) == 1
            if is_ordered and len(group) == len(candidates[key]):
                matches.update(zip(group, candidates[key], strict=True))
    return {old.text: new.text for old, new in matches.items()}


def _parse_name(text: str) -> _Name:
    if match := _NAME_PATTERN.fullmatch(text):
        return _Name(match[1], match[2], (int(match[3] or 0), int(match[4])), text)
    return _Name("output" if text.isdigit() else text, "", (0, 0), text)


def _group_names(names: set[_Name], field_count: int) -> dict[object, list[_Name]]:
    groups: dict[object, list[_Name]] = defaultdict(list)
    for name in sorted(names):
        groups[name[:field_count]].append(name)
    return groups
