import re
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).parent
ROOT = TESTS_DIRECTORY.parent


def test_promises_page_names_only_tests_that_exist():
    page = (TESTS_DIRECTORY / "README.md").read_text()
    references = [
        (path, name)
        for path, names in re.findall(r"\| `(\S+\.py)` \| (.*) \|", page)
        for name in re.findall(r"test_\w+", names)
    ]
    assert len(references) == len(re.findall(r"`test_\w+`", page)) > 0
    missing = [
        (path, name)
        for path, name in references
        if f"def {name}(" not in (TESTS_DIRECTORY / path).read_text()
    ]
    assert missing == []


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_relative_links_of_the_manual_resolve():
    patterns = (
        "*.md",
        "docs/*.md",
        "src/**/*.md",
        "tests/*.md",
        "tools/**/*.md",
        "journal/README.md",
    )
    broken = []
    for page in (page for pattern in patterns for page in ROOT.glob(pattern)):
        for path, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken.append(f"{page.name}: {path}#{anchor}")
    assert broken == []


def test_known_issues_name_exactly_the_expected_failures():
    page = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    source = "".join(path.read_text() for path in TESTS_DIRECTORY.glob("known_issues/*.py"))
    assert set(re.findall(r"`(test_\w+)`", page)) == set(re.findall(r"def (test_\w+)", source))
