"""Every key of a job file either has its effect or is refused. `table.py` has the rows."""

import asyncio
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec
import pytest
from msgspec import inspect

from splitledger.cluster.launcher import launch
from splitledger.config.job import Job
from splitledger.errors import BadInputError
from tests.keys import effects
from tests.keys.project import write_keys, write_table
from tests.keys.table import EARLIER, ROWS, Acts, Refused

ACTING = [row for row in ROWS if isinstance(row, Acts)]
SIGHTS = {see: row for row in reversed(ACTING) for see in row.seen}
REFUSED = [row for row in ROWS if isinstance(row, Refused)]


def keys_of(table: type, place: str = "") -> Iterator[str]:
    for field in inspect.type_info(table).fields:
        kinds = getattr(field.type, "types", [getattr(field.type, "item_type", field.type)])
        if isinstance(kinds[0], inspect.StructType):
            yield from keys_of(kinds[0].cls, f"{place}{field.name}.")
        else:
            yield place + field.name


def outcome(see: Callable[[Path], object], path: Path) -> object:
    try:
        return see(path)
    except BadInputError as error:
        return Stopped(str(error))
    finally:
        shutil.rmtree(path.with_suffix(""), ignore_errors=True)


class Stopped(msgspec.Struct):
    said: str


async def train_with_an_early_snapshot(home: Path) -> None:
    """One hospital starts only afterwards, as so small a job could end before an event's order."""
    async with launch(write_keys(home / "first.toml", EARLIER), home / "earlier") as cluster:
        async with cluster.nodes["hospital-0"].down():
            await cluster.until_saved(1)
            await cluster.operator.snapshot()
        await cluster.finish()


def test_every_key_has_a_row() -> None:
    assert not {*keys_of(Job)} - {row.key for row in ROWS}, "Give these rows in tests/keys/table.py"


@pytest.mark.parametrize("row", ACTING, ids=lambda row: row.key)
def test_a_key_has_its_effect(home: Path, row: Acts) -> None:
    if row.key.startswith("start.") and not (home / "earlier").exists():
        asyncio.run(train_with_an_early_snapshot(home))
    write_table(home / "site/labels.csv", **row.columns or {})
    for see in row.seen:
        without = outcome(see, write_keys(home / "job-0.toml", row.given))
        given = outcome(see, write_keys(home / "job-0.toml", row.given | {row.key: row.value}))
        assert given != without, see.__name__
        if isinstance(given, Stopped):  # as a limit does, and not for some other reason
            assert not isinstance(without, Stopped) and row.key in given.said, given


@pytest.mark.parametrize("see", SIGHTS, ids=lambda see: see.__name__)
def test_no_effect_is_seen_where_the_job_is_the_same(home: Path, see) -> None:
    row = SIGHTS[see]
    write_table(home / "site/labels.csv", **row.columns or {})
    path = write_keys(home / "job-0.toml", row.given)
    assert outcome(see, path) == outcome(see, path)


@pytest.mark.parametrize("row", REFUSED, ids=lambda row: row.key)
def test_a_key_that_cannot_act_is_refused(home: Path, row: Refused) -> None:
    effects.acceptance(write_keys(home / "job-0.toml", row.given))
    with pytest.raises(BadInputError) as refusal:
        effects.acceptance(write_keys(home / "job-0.toml", row.given | {row.key: row.value}))
    assert row.key.rpartition(".")[2] in str(refusal.value) and row.why in str(refusal.value)
