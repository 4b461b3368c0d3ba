"""Builds the documentation into a searchable site: `make docs`.

The pages are plain Markdown, so that they also read well in the repository. Sphinx is therefore
given the whole repository, and this file adds what only a site needs:

- the menu, which is made from the headings and the links of `docs/index.md`;
- the Python API, where a page has a comment such as `<!-- autofunction: splitledger.train -->`;
- a page for each source file or folder that the documentation links to.
"""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from sphinx.application import Sphinx

from splitledger.protocol.release import VERSION

ROOT = Path(__file__).resolve().parent.parent
LINK = re.compile(r"(?<!!)\[([^][]+)\]\((?!https?:)([^)#\s]+)(#[^)\s]*)?\)")
AUTODOC = re.compile(r"(?m)^<!-- (auto\w+): (\S+) (:members: )?-->$")
LEXERS = {".py": "python", ".toml": "toml", ".yml": "yaml", ".yaml": "yaml", ".c": "c"}

project = "splitledger"
release = VERSION
root_doc = "docs/index"
source_suffix = {".md": "markdown"}
exclude_patterns = [".*", "build", "dist", "runs", "src"]
extensions = ["myst_parser", "sphinx.ext.autodoc", "sphinx.ext.napoleon"]

myst_heading_anchors = 4
default_role = "literal"  # docstrings mark code with single backticks
highlight_language = "none"
autodoc_member_order = "bysource"
autodoc_typehints = "none"
autodoc_inherit_docstrings = False
napoleon_use_ivar = True

html_theme = "furo"
html_title = f"splitledger {VERSION}"
html_show_copyright = False
html_show_sourcelink = False

_linked: set[Path] = set()


def _menu(index: str) -> str:
    menu = ""
    for section in index.split("\n## ")[1:]:
        rows = re.findall(r"(?m)^\| \[(.+?)\]\(([^)#]+)\.md\)", section)
        entries = "".join(f"{title} <{page}>\n" for title, page in rows)
        caption = section.partition("\n")[0]
        menu += f"\n```{{toctree}}\n:hidden:\n:caption: {caption}\n\n{entries}```\n" * bool(rows)
    return menu


def _link(link: re.Match[str], folder: Path) -> str:
    """Leaves a link to another page to Sphinx, which warns if the page or the heading is gone."""
    target = (folder / link[2]).resolve()
    if target.suffix == ".md" or not target.exists():
        return link[0]
    if (target / "README.md").exists():
        return f"[{link[1]}]({link[2]}/README.md)"
    _linked.add(target)
    return f'<a href="{os.path.relpath(target, folder)}.html">{link[1]}</a>'


def _adapt(app: Sphinx, name: str, source: list[str]) -> None:
    text = LINK.sub(lambda link: _link(link, (ROOT / name).parent), source[0])
    text = AUTODOC.sub(r"```{eval-rst}\n.. \1:: \2\n   \3\n```", text)
    if name == root_doc:
        text += _menu(source[0])
    elif not name.startswith("docs/"):
        # The journal is history, so a search must not offer it as advice.
        text = "---\norphan: true\n" + "nosearch: true\n" * ("journal/" in name) + "---\n" + text
    source[0] = text


def _source_pages(app: Sphinx) -> Iterator[tuple[str, dict[str, str], str]]:
    waiting = set(_linked)
    while waiting:
        path = waiting.pop()
        if path.is_dir():
            inside = sorted(path.glob("[!_.]*"))
            waiting.update(each for each in inside if each.suffix not in (".md", ".npz", ".so"))
            names = [each.name for each in inside if each in waiting]
            body = "".join(f'<p><a href="{path.name}/{each}.html">{each}</a></p>' for each in names)
        else:
            lexer = LEXERS.get(path.suffix, "none")
            body = app.builder.highlighter.highlight_block(path.read_text(), lexer)
        name = str(path.relative_to(ROOT))
        yield name, {"title": name, "body": f"<h1>{name}</h1>{body}"}, "page.html"


def _write_entrance(app: Sphinx, error: Exception | None) -> None:
    redirect = f'<meta http-equiv="refresh" content="0; url={root_doc}.html">\n'
    Path(app.outdir, "index.html").write_text(redirect)


def setup(app: Sphinx) -> None:
    app.connect("source-read", _adapt)
    app.connect("html-collect-pages", _source_pages)
    app.connect("build-finished", _write_entrance)
