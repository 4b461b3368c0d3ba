"""What can be held to the code without running it: keys, commands, paths and links."""

import ast
import re
import shlex
import tomllib
from pathlib import Path

import msgspec
import pytest
import typer

import splitledger
from splitledger.cli.app import app
from splitledger.config.alliance import Alliance
from splitledger.config.job import Action, Job
from splitledger.config.node import NodeConfig
from tests.docs.pages import GUIDES, blocks, headings, prose
from tests.docs.reference import REFERENCE, commands_of, pages
from tests.repository import ROOT

PAGES = sorted({*GUIDES, *ROOT.glob("journal/**/*.md"), *ROOT.glob("tests/**/*.md")})
each_guide = pytest.mark.parametrize("page", GUIDES, ids=lambda page: str(page.relative_to(ROOT)))


def rows_under(heading: str, page: Path) -> list[list[str]]:
    """The rows of its tables that begin with a name."""
    _, marks, rest = re.split(rf"(?m)^(#+) {heading}\n", prose(page))
    section = re.split(rf"(?m)^#{{1,{len(marks)}}} ", rest)[0]
    return [row.strip("| ").split(" | ") for row in re.findall(r"(?m)^\| `.*", section)]


COMMANDS = commands_of(typer.main.get_command(app))


def options_of(name: str) -> set[str]:
    return {word for each in COMMANDS[name].params for word in each.opts if word.startswith("--")}


def split_command(line: str) -> tuple[str, str]:
    """Into a command's name and the rest."""
    [name] = [name for name in COMMANDS if f"{line} ".startswith(f"{name} ")] or [None]
    assert name, f"There is no command `{line}`"
    return name, line.removeprefix(name)


def test_the_reference_is_what_the_code_says() -> None:
    for page, text in pages().items():
        assert page.read_text() == text, f"{page.name} is stale. Run `make reference`."


def test_the_reference_has_each_name_of_the_python_api() -> None:
    page = (REFERENCE / "python.md").read_text()
    assert set(re.findall(r"<!-- auto\w+: splitledger\.(\w+)", page)) == set(splitledger.__all__)


def test_each_fault_is_described() -> None:
    rows = rows_under("Rehearse faults", ROOT / "docs/how-to/one-machine.md")
    assert {name for row in rows for name in re.findall(r"\w+", row[0])} == set(Action.__args__)


@each_guide
def test_commands_parse_even_if_they_are_not_run(page: Path) -> None:
    targets = re.findall(r"(?m)^([\w-]+):", (ROOT / "Makefile").read_text())
    for block in blocks(page):
        for line in block.text.splitlines():
            if not re.match(r"(\.venv/bin/)?(splitledger|python|pytest|make) ", line):
                continue
            assert block.language == "sh", f"Mark it as `sh`: {block}"
            program, *words = shlex.split(re.sub(r" >.*", "", line), comments=True)
            if program.endswith("splitledger"):
                name, rest = split_command(shlex.join(words))
                COMMANDS[name].make_context(name, shlex.split(rest))
            elif program == "make":
                assert words[0] in targets, line
            elif words[0] == "-m":
                above = ROOT / "src" if words[1].startswith("splitledger") else ROOT
                module = above / words[1].replace(".", "/")
                assert module.with_suffix(".py").exists() or (module / "__main__.py").exists(), line


@each_guide
def test_commands_in_the_text_exist(page: Path) -> None:
    for line in re.findall(r"`splitledger\s+([a-z][^`]*)`", prose(page)):
        name, rest = split_command(" ".join(line.split()))
        assert set(re.findall("--[a-z-]+", rest)) <= options_of(name), line


@each_guide
def test_python_imports_what_there_is(page: Path) -> None:
    for block in (block for block in blocks(page) if block.language == "python"):
        for statement in ast.parse(block.text).body:
            if isinstance(statement, ast.Import | ast.ImportFrom):
                exec(ast.unparse(statement), {})


@each_guide
def test_settings_are_those_of_some_file(page: Path) -> None:
    node = {
        "name": "hospital-0",
        "run": "",
        "job": "",
        "credentials": "",
        "state": "",
        "servers": {},
    }
    for block in (block for block in blocks(page) if block.language == "toml"):
        table = tomllib.loads(block.text)
        if "hosts" in table:
            msgspec.convert(table, Alliance)
        elif isinstance(table.get("zones"), dict):
            hosts = {node: node for nodes in table["zones"].values() for node in nodes}
            msgspec.convert({"job": "", "hosts": hosts} | table, Alliance)
        elif table.keys() <= set(NodeConfig.__struct_fields__):
            msgspec.convert(node | table, NodeConfig)
        else:
            msgspec.convert({"studies": [64] * 40, "trunk_servers": 16} | table, Job)


@each_guide
def test_files_that_are_named_exist(page: Path) -> None:
    folders = "benchmarks|deploy|examples|journal|spec|tests"
    for path in re.findall(rf"(?<![\w/.])(?:{folders})/[\w/@.-]*[\w/]", page.read_text()):
        assert (ROOT / path).exists(), path


def test_the_architecture_names_the_code_as_it_is() -> None:
    page, package = ROOT / "docs/explanation/architecture.md", ROOT / "src/splitledger"
    listed = [
        name for row in rows_under("The code", page) for name in re.findall(r"`(\w+)", row[0])
    ]
    linter = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["importlinter"]
    [layers] = [c["layers"] for c in linter["contracts"] if c.get("containers") == ["splitledger"]]
    ranks = {name: n for n, layer in enumerate(layers[::-1]) for name in layer.split(" | ")}
    assert set(listed[1:]) == set(ranks) and listed[1:] == sorted(listed[1:], key=ranks.get)
    for path, function in re.findall(r"`(\w+/\w+\.py)`(?:, `(\w+)`)?", page.read_text()):
        assert f"def {function}" in (package / path).read_text(), (path, function)


def test_the_index_has_every_page() -> None:
    index = (ROOT / "docs/index.md").read_text()
    pages = {str(page.relative_to(ROOT / "docs")) for page in ROOT.glob("docs/**/*.md")}
    assert not {name for name in pages - {"index.md"} if f"]({name}" not in index}


def test_only_the_page_on_upgrading_names_old_releases() -> None:
    pages = [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]
    naming = re.compile(r"[Rr]elease 0\.\d|(?<![\d.])0\.\d\.\d+(?![\d.]\d)")
    assert [page.name for page in pages if naming.search(prose(page))] == ["upgrading.md"]


def test_pages_that_the_code_names_exist() -> None:
    files = (path for top in ("src", "deploy", "examples") for path in (ROOT / top).rglob("*.*"))
    texts = (path.read_text() for path in files if path.suffix in (".py", ".toml", ".yml"))
    named = {name for text in texts for name in re.findall(r"docs/[\w/-]+\.md", text)}
    assert named and not {name for name in named if not (ROOT / name).exists()}


def test_links_lead_somewhere() -> None:
    broken = []
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in map(slug, headings(target))):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken


def slug(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")
