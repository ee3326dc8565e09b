import re
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).parents[2]


def test_promises_page_names_only_tests_that_exist():
    page = (TESTS_DIRECTORY.parent / "docs" / "promises.md").read_text()
    references = [
        (path, name)
        for path, names in re.findall(r"\| `(\S+\.py)` \| (.*) \|", page)
        for name in re.findall(r"test_\w+", names)
    ]
    assert len(references) == len(re.findall(r"`test_\w+`", page))
    missing = [
        (path, name)
        for path, name in references
        if f"def {name}(" not in (TESTS_DIRECTORY / path).read_text()
    ]
    assert missing == []
