"""The page of known issues, the expected failures and the journal name the same bugs."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def list_rows():
    lines = (ROOT / "docs/known-issues.md").read_text().splitlines()
    return [line for line in lines if line.startswith("| ") and not line.startswith("| Issue ")]


def list_linked_names(text):
    return set(re.findall(r"\(\.\./journal/\w+/([\w-]+)\.md\)", text))


def list_marked_names():
    texts = (path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    return {name for text in texts for name in re.findall(r'mark_known_issue\(\s*"([\w-]+)"', text)}


def test_each_expected_failure_has_a_row():
    assert list_marked_names() - list_linked_names("\n".join(list_rows())) == set()


def test_each_row_has_an_expected_failure():
    marked_names = list_marked_names()
    assert [row for row in list_rows() if not list_linked_names(row) & marked_names] == []
