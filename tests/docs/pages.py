"""The documentation, read as the tests need it: its pages, their headings and their code blocks.

A block that cannot run in a test has `<!-- not run: why -->` on the line before it. A block whose
first line is a comment with a file's name, such as `# chest.py`, is that file, and any other
that has `studies` in it is `job.toml`.
"""

import re
from dataclasses import dataclass
from pathlib import Path

from tests.repository import ROOT

_PLACES = ("*.md", "benchmarks/*.md", "deploy/*.md", "docs/**/*.md", "spec/*.md")
_ON_TESTS = ("tests/mutants/README.md", "tests/simulation/README.md")
GUIDES = sorted(page for place in (*_PLACES, *_ON_TESTS) for page in ROOT.glob(place))

_PIECE = re.compile(
    r"^#+ (?P<heading>[^\n]+)"
    r"|^(?P<excuse><!-- not run: [^\n]+ -->\n)?```(?P<language>\w*)\n(?P<text>.*?)^```",
    re.MULTILINE | re.DOTALL,
)


@dataclass(frozen=True)
class Block:
    page: Path
    heading: str
    language: str
    text: str
    is_excused: bool

    @property
    def file(self) -> str | None:
        named = re.match(r"# ([\w/.-]+\.(py|toml))\n", self.text)
        if named:
            return named[1]
        return "job.toml" if self.language == "toml" and "studies = " in self.text else None

    @property
    def must_run(self) -> bool:
        return self.language == "sh" and not self.is_excused

    def __str__(self) -> str:
        return f"{self.page.relative_to(ROOT)}, under '{self.heading}':\n{self.text}"


def blocks(page: Path) -> list[Block]:
    found, heading = [], ""
    for piece in _PIECE.finditer(page.read_text()):
        if piece["heading"]:
            heading = piece["heading"]
        else:
            is_excused = bool(piece["excuse"])
            found.append(Block(page, heading, piece["language"], piece["text"], is_excused))
    return found


def headings(page: Path) -> list[str]:
    return [piece["heading"] for piece in _PIECE.finditer(page.read_text()) if piece["heading"]]


def prose(page: Path) -> str:
    """The page without its code blocks."""
    return _PIECE.sub(lambda piece: piece[0] if piece["heading"] else "", page.read_text())
