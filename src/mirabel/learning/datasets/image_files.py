"""Find a dataset's image files: below its class directories, or at the paths in its table."""

import os
import re
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, NoReturn

from mirabel.common.errors import InputError, create_read_error
from mirabel.common.progress import print_step
from mirabel.learning.datasets.label_tables import IMAGE_SUFFIXES, LabelTable, normalize_task_name

IMAGE_FILE_COUNT_MAX = 2_000_000

# Any other file in a class directory must be an image.
_TEXT_SUFFIXES = (".txt", ".md", ".json", ".xml", ".yaml", ".yml", ".csv", ".xmp")
_SPLIT_PATTERN = re.compile(
    r"(?<![a-z])(train(ing)?|val(id(ation)?)?|test(ing)?|dev|eval|holdout|pred)"
    r"([-_ ]?(set|data))?(?![a-z])"
)
_HIDDEN_PATTERN = re.compile(
    r"(\.|~\$|__macosx).*|.*:zone\.identifier|thumbs\.db|desktop\.ini|icon\r|@eadir", re.DOTALL
)
_ABSOLUTE_PATH_PATTERN = re.compile(r"[/\\~]|[A-Za-z][A-Za-z0-9]*:")  # also a drive or a URL


def is_hidden(name: str) -> bool:
    """Match what file managers, archivers and spreadsheets leave beside the user's files."""
    return bool(_HIDDEN_PATTERN.fullmatch(name.lower()))


def is_split_name(name: str) -> bool:
    return bool(_SPLIT_PATTERN.search(name.lower()))


def list_class_directories(directory: Path, task_name: str | None) -> LabelTable:
    """Return a row for each file, with its top directory as the class."""
    files: list[str] = []
    skipped: list[str] = []
    for file in _list_files(directory):
        name = file.lower()
        is_image = (
            not name.endswith(_TEXT_SUFFIXES) if "/" in name else name.endswith(IMAGE_SUFFIXES)
        )
        (files if is_image else skipped).append(file)
    _check_class_directories(directory, [file.split("/") for file in files])
    if skipped:
        print_step(
            f"{directory}: files that are not images, and are not read: {len(skipped):,}, "
            f"such as {skipped[0]}"
        )
    name = task_name or directory.resolve().name
    classes = [file.partition("/")[0] for file in files]
    return LabelTable(list(range(1, len(files) + 1)), files, {normalize_task_name(name): classes})


def _check_class_directories(directory: Path, paths: list[list[str]]) -> None:
    stray = next((parts[0] for parts in paths if len(parts) == 1), None)
    if stray or not paths:
        raise InputError(
            "expected a CSV file of labels, or one subdirectory of images for each class"
            + (f", and {stray} is in no class directory" if stray else "")
        )
    classes = sorted({parts[0] for parts in paths})
    # "train" can be a vehicle, so splits are several names that differ only in such a word.
    similar_names: dict[str, list[str]] = {}
    for name in filter(is_split_name, classes):
        similar_names.setdefault(_SPLIT_PATTERN.sub("", name.lower()), []).append(name)
    for splits in (names for names in similar_names.values() if len(names) > 1):
        training = next((name for name in splits if "train" in name.lower()), splits[0])
        raise InputError(
            f"{', '.join(splits)} are parts of a dataset, not classes; pass {directory / training} "
            "as --dataset and another as --validation, and name the task with --task"
        )
    parents: dict[str, set[str]] = {}
    for parts in paths:
        if len(parts) > 2:
            parents.setdefault(parts[1], set()).add(parts[0])
    for name, (first, *others) in ((name, sorted(names)) for name, names in parents.items()):
        if others and len(parents) > 1:
            raise InputError(
                f"both {first} and {others[0]} hold {name!r}, so either level of directories could "
                "be the classes; list the images in a CSV file"
            )
    for path in sorted(directory.iterdir()):
        if path.is_dir() and not is_hidden(path.name) and path.name not in classes:
            raise InputError(f"the class directory {path.name!r} holds no image")


def locate_images(directory: Path, table: LabelTable, row_format: str = "line {}") -> list[Path]:
    """Return each row's file, although the paths may come from another machine.

    A path may have leading directories that `directory` lacks, or lack some that it has. All
    relative paths must agree in that, and all absolute ones: otherwise a missing file could match
    another.
    """
    index, files = None, []
    first_matches: dict[bool, tuple[_Match, str]] = {}
    for name, line_number in zip(table.image_names, table.line_numbers, strict=True):
        row, match = row_format.format(line_number), _Match(directory / name.replace("\\", "/"))
        if not os.path.isfile(match.path):  # noqa: PTH113 (never raises)
            index = index or _FileIndex(directory)
            try:
                match = index.find_file(name)
            except InputError as error:
                raise InputError(f"{row}: {name[:200]!r} {error}") from None
        is_absolute = bool(_ABSOLUTE_PATH_PATTERN.match(name))
        first, first_row = first_matches.setdefault(is_absolute, (match, row))
        if (match.prefix, match.is_nested) != (first.prefix, first.is_nested):
            prefix = match.prefix or first.prefix
            change = (
                f"{prefix[:200]!r} must be removed from"
                if prefix
                else "a subdirectory must be added to"
            )
            raise InputError(
                f"{row}: {name[:200]!r} differs from {first_row}: {change} only "
                "one of the two paths to find a file, so one of the images may be missing"
            )
        files.append(match.path)
    return files


class _Match(NamedTuple):
    path: Path
    prefix: str = ""  # the leading part of the row's path that `path` lacks
    is_nested: bool = False  # `path` has leading directories that the row's path lacks


class _FileIndex:
    """The files below a directory, by each suffix of their normalized paths."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files_by_suffix: dict[str, list[str]] = {}
        self._files_by_path: dict[str, list[str]] = {}
        for file in _list_files(directory):
            parts = _split_path(file)
            self._files_by_path.setdefault("/".join(parts), []).append(file)
            for start in range(1, len(parts)):
                self._files_by_suffix.setdefault("/".join(parts[start:]), []).append(file)

    def find_file(self, name: str) -> _Match:
        parts = _split_path(name[-4096:])
        for start in range(len(parts)):
            suffix = "/".join(parts[start:])
            files = self._files_by_path.get(suffix)
            if files := files or (None if start else self._files_by_suffix.get(suffix)):
                if len(files) > 1:
                    raise InputError(f"could be {files[0]} or {files[1]}; write its directory too")
                is_nested = suffix not in self._files_by_path
                return _Match(self._directory / files[0], "/".join(parts[:start]), is_nested)
        raise InputError(f"is not an image file in {self._directory}")


def _split_path(path: str) -> list[str]:
    """Return the components, as Windows and macOS compare them."""
    parts = unicodedata.normalize("NFC", path).lower().replace("\\", "/").split("/")
    return [part for part in parts if part not in ("", ".")]


def _list_files(directory: Path) -> Iterator[str]:
    """Yield the paths of the files that are not hidden, relative to `directory` and sorted."""

    def raise_error(error: OSError) -> NoReturn:
        raise create_read_error(error, f"{error.filename}: {error.strerror}")

    visited, entry_count = set(), 0
    for parent, subdirectories, names in os.walk(directory, onerror=raise_error, followlinks=True):
        if (real_path := os.path.realpath(parent)) in visited:
            subdirectories.clear()
            continue
        visited.add(real_path)
        if (entry_count := entry_count + len(names)) > IMAGE_FILE_COUNT_MAX:
            raise InputError(f"{directory} holds more than {IMAGE_FILE_COUNT_MAX} files")
        subdirectories[:] = sorted(name for name in subdirectories if not is_hidden(name))
        prefix = f"{Path(parent).relative_to(directory)}/".removeprefix("./")
        yield from (prefix + name for name in sorted(names) if not is_hidden(name))
