"""Writes the reference of keys and commands from the code: `make reference`.

A page's text above the line `MARK` is written by hand. Below it, each key is described by the
docstring under that key, and each command by its help text.
"""

import ast
import inspect
import itertools
import json
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import typer

from splitledger.cli.app import app
from splitledger.config.alliance import Alliance
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.config.scans import Scans
from tests.repository import ROOT

REFERENCE = ROOT / "docs/reference"
MARK = "<!-- `make reference` writes the rest of this page from the code. -->\n"

# No user writes these: they are filled in at run time, or recorded in a run's own copy of the job.
_NOT_FOR_USERS = {
    Job: {"admitted", "added_servers", "counted", "written_in", "folder_format"}
    | {"versions", "chosen"},
    NodeConfig: {"read_from", "policy_from", "server_machine"},
}


def pages() -> dict[Path, str]:
    """Returns each generated page as it should be."""
    generated = {
        "job-file.md": _tables(Job, "## General settings", but=Scans),
        "files.md": _tables(Alliance, "## The alliance file")
        + _tables(NodeConfig, "## The node file"),
        "commands.md": _commands(),
    }
    return {
        REFERENCE / name: (REFERENCE / name).read_text().partition(MARK)[0] + MARK + text
        for name, text in generated.items()
    }


def _tables(schema: type, heading: str, but: type | None = None) -> str:
    """Returns a table of the file's plain keys, and one for each of its TOML tables."""
    rows, inner = [], ""
    for field, meaning in _keys(schema):
        table = _table_in(field)
        if table in (None, but):
            rows.append(_row(field.name, field, meaning))
            continue
        keys = [_row(f"{field.name}.{key.name}", key, text) for key, text in _keys(table)]
        name = f"[[{field.name}]]" if field.default == () else f"[{field.name}]"
        inner += _table(f"### `{name}`\n\n{meaning}", keys)
    return _table(heading, rows) + inner


def _table(heading: str, rows: list[str]) -> str:
    return f"\n{heading}\n\n| Key | Meaning |\n|---|---|\n{''.join(rows)}"


def _table_in(field: msgspec.structs.FieldInfo) -> type | None:
    kind = msgspec.inspect.type_info(field.type)
    kind = kind.types[0] if isinstance(kind, msgspec.inspect.UnionType) else kind
    return getattr(getattr(kind, "item_type", kind), "cls", None)


def _keys(schema: type) -> Iterator[tuple[msgspec.structs.FieldInfo, str]]:
    module = ast.parse(Path(inspect.getfile(schema)).read_text())
    names = [each.__name__ for each in schema.__mro__]  # as a table may extend another
    docstrings = {
        key.target.id: " ".join(below.value.value.split())
        for definition in module.body
        if getattr(definition, "name", "") in names
        for key, below in itertools.pairwise(definition.body)
        if isinstance(key, ast.AnnAssign) and isinstance(below, ast.Expr)
    }
    for field in msgspec.structs.fields(schema):
        if field.name not in _NOT_FOR_USERS.get(schema, ()):
            assert field.name in docstrings, f"Put a docstring under {schema.__name__}.{field.name}"
            yield field, re.sub(r"docs/[\w/-]+\.md(#[\w-]+)?", _link, docstrings[field.name])


def _link(named: re.Match[str]) -> str:
    path, _, anchor = named[0].partition("#")
    title = (ROOT / path).read_text().partition("\n")[0].removeprefix("# ").partition(":")[0]
    return f"[{title}]({os.path.relpath(ROOT / path, REFERENCE)}{anchor and '#'}{anchor})"


def _row(name: str, field: msgspec.structs.FieldInfo, meaning: str) -> str:
    if field.required:
        return f"| `{name}` (required) | {meaning} |\n"
    if field.default in (None, (), msgspec.NODEFAULT):
        return f"| `{name}` | {meaning} |\n"
    return f"| `{name} = {json.dumps(field.default)}` | {meaning} |\n"


def commands_of(group: Any, prefix: str = "") -> dict[str, Any]:
    found = {}
    for name, command in group.commands.items():
        is_group = hasattr(command, "commands")
        found |= commands_of(command, f"{name} ") if is_group else {prefix + name: command}
    return found


def _commands() -> str:
    """Returns the commands under the headings that `--help` gives them."""
    program = typer.main.get_command(app)
    panels: dict[str, str] = {}
    for name, command in commands_of(program).items():
        if not command.hidden:
            panel = program.commands[name.split()[0]].rich_help_panel
            panels[panel] = panels.get(panel, "") + _command(name, command)
    return "".join(f"\n## {panel}\n{text}" for panel, text in panels.items())


def _command(name: str, command: Any) -> str:
    shown = [each for each in command.params if not each.hidden]
    words = [_usage(each) for each in shown if each.required or not _is_option(each)]
    words += ["[--json]" for each in shown if each.opts == ["--json"]]
    options = "".join(
        f"- `{_usage(each)}`: {each.help}{_default(each)}\n"
        for each in shown
        if _is_option(each) and each.opts != ["--json"]
    )
    summary = " ".join(command.help.split())
    return f"\n### `{' '.join([name, *words])}`\n\n{summary}\n{options and chr(10)}{options}"


def _is_option(parameter: Any) -> bool:
    return parameter.opts[0].startswith("--")


def _usage(parameter: Any) -> str:
    if not _is_option(parameter):
        return parameter.metavar
    if parameter.is_flag:
        return parameter.opts[0]
    name = parameter.opts[0]
    return f"{name} {parameter.metavar or name.removeprefix('--').upper()}"


def _default(option: Any) -> str:
    is_shown = option.default is not None and not option.is_flag
    return f" The default is {option.default}." if is_shown else ""


if __name__ == "__main__":
    for page, text in pages().items():
        page.write_text(text)
