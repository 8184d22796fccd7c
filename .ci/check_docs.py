#!/usr/bin/env python3
"""Checks that each relative link in the Markdown files resolves, and that the journal's indexes list every entry.

With --write, it regenerates the list of bugs from their titles first.
"""
import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
JOURNAL_INDEX = ROOT_DIRECTORY / "journal" / "README.md"
BUG_INDEX = ROOT_DIRECTORY / "journal" / "bugs" / "README.md"
# What `./mulberry package` copies. A link to anything else would be broken in the distribution.
PACKAGED_PATHS = [
    ROOT_DIRECTORY / name
    for name in ("README.md", "CHANGELOG.md", "docs", "examples", "journal", "python", "protocol/src/main/sbe")
]


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def read_title(path: Path) -> str:
    return path.read_text().partition("\n")[0].removeprefix("# ")


@cache
def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(path: Path) -> list[str]:
    return re.findall(r"\]\((?!\w+:)([^)\s]+)\)", read_prose(path))


def find_broken_links(path: Path) -> Iterator[str]:
    for link in list_links(path):
        name, _, anchor = link.partition("#")
        target = (path.parent / name).resolve() if name else path
        if not target.exists():
            yield f"{path}: {link} does not exist"
        elif not any(target.is_relative_to(packaged_path) for packaged_path in PACKAGED_PATHS):
            yield f"{path}: {link} is not in the distribution"
        elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
            yield f"{path}: {link} names no heading"


def find_unlisted_entries() -> Iterator[str]:
    listed_paths = {JOURNAL_INDEX.parent / link for link in list_links(JOURNAL_INDEX)}
    for directory_name in "decisions", "measurements":
        for path in sorted((JOURNAL_INDEX.parent / directory_name).glob("*.md")):
            if path not in listed_paths:
                yield f"{JOURNAL_INDEX} does not list {path.name}"


def format_bug_index() -> str:
    lines = ["# Bugs", "", "`.ci/check_docs.py --write` generates this list from the entries' titles."]
    for directory in sorted(path for path in BUG_INDEX.parent.iterdir() if path.is_dir()):
        lines += ["", f"## {directory.name}", ""]
        lines += [f"- [{read_title(path)}]({directory.name}/{path.name})" for path in sorted(directory.glob("*.md"))]
    return "\n".join(lines) + "\n"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true", help="regenerate the list of bugs")
    if parser.parse_args().write:
        BUG_INDEX.write_text(format_bug_index())
    names = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT_DIRECTORY, text=True).splitlines()
    problems = [problem for name in names for problem in find_broken_links(ROOT_DIRECTORY / name)]
    problems += find_unlisted_entries()
    if BUG_INDEX.read_text() != format_bug_index():
        problems.append(f"{BUG_INDEX} is out of date; run .ci/check_docs.py --write")
    for problem in problems:
        print(problem, file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
