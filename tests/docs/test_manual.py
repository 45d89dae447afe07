"""The manual's links, and its coverage of the command line."""

import re
from pathlib import Path

from hitless.cli.upgrade import apply_plan

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.S)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.M)
    return {re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-") for text in headings}


def is_link_valid(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_each_relative_link_has_its_file_and_heading():
    broken_links = [
        (page.name, link)
        for page in (*PAGES, ROOT / "CHANGELOG.md")
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not is_link_valid(page, link)
    ]
    assert broken_links == []


def test_each_option_of_apply_is_on_the_cli_page():
    documented = set(re.findall(r"`(--[a-z-]+)", (ROOT / "docs/cli.md").read_text()))
    assert {name for option in apply_plan.params for name in option.opts} - documented == set()


def test_only_the_changelog_names_earlier_versions():
    pattern = re.compile(r"(?<![\w.-])0\.[123]\.\d(?!\.?\d)")
    assert [page.name for page in PAGES if pattern.search(read_prose(page))] == []


def test_readme_has_under_700_words():
    assert len((ROOT / "README.md").read_text().split()) < 700
