"""Reads a TOML file into a typed struct, with errors that a user can act on."""

import difflib
import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from splitledger.errors import BadInputError
from splitledger.system.whole_files import write_whole

T = TypeVar("T")


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A table of a configuration file. A misspelt key is an error, never a silent default."""


def read_toml(path: Path, schema: type[T], without: str = "") -> T:
    try:
        keys = tomllib.loads(path.read_text("utf-8"))
        return msgspec.convert({key: of for key, of in keys.items() if key != without}, schema)
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Check the path.") from None
    except (tomllib.TOMLDecodeError, UnicodeDecodeError) as error:
        raise BadInputError(f"{path}: not valid TOML: {error}. Fix the syntax there.") from None
    except msgspec.ValidationError as error:
        raise BadInputError(f"{path}: {_explain(str(error), schema)}") from None


def write_toml(path: Path, value: Section) -> None:
    write_whole(path, as_toml(value))


def as_toml(value: Section) -> bytes:
    return msgspec.toml.encode(_without_none(msgspec.to_builtins(value)))


def _without_none(value: Any) -> Any:
    """TOML has no null: an absent key stands for it."""
    if isinstance(value, dict):
        return {key: _without_none(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_without_none(item) for item in value]
    return value


def _explain(complaint: str, schema: type) -> str:
    """Turns msgspec's complaint into `field: problem. Fix.`"""
    problem, _, place = complaint.partition(" - at `$.")
    place = place.rstrip("`")
    prefix = f"{place}." if place else ""
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem):
        keys = [field.name for field in _type_at(schema, place).fields]
        near = difflib.get_close_matches(unknown[1], keys, n=1)
        fix = f"Did you mean `{near[0]}`?" if near else f"Use one of: {', '.join(keys)}."
        return f"`{prefix}{unknown[1]}` is not a known key. {fix}"
    if missing := re.fullmatch(r"Object missing required field `(.*)`", problem):
        return f"`{prefix}{missing[1]}` is missing. Add it."
    if problem.startswith("Invalid enum value"):
        choices = ", ".join(map(str, _type_at(schema, place).values))
        return f"`{place}` cannot be {problem.split(maxsplit=3)[3]}. Use one of: {choices}."
    if problem.startswith("Expected"):
        return f"`{place}`: {problem.replace('Expected', 'expected')}. Change its value."
    return f"`{place}`: {problem}" if place else problem


def _type_at(schema: type, place: str) -> Any:
    """The type of the value at a `place` such as `event[2].action` or `members[...]`."""
    found: Any = inspect.type_info(schema)
    for name in re.findall(r"[a-z_]+", place):
        found = next(field.type for field in found.fields if field.name == name)
        if isinstance(found, inspect.UnionType):
            found = found.types[0]  # the other is None
        if isinstance(found, inspect.VarTupleType):
            found = found.item_type
        elif isinstance(found, inspect.DictType):
            found = found.value_type
    return found
