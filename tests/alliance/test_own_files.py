"""Mistakes in a node's own files are named, with their fix, before the node uses them."""

import asyncio
from pathlib import Path
from unittest import mock

import pytest

from splitledger.config.alliance import load_alliance
from splitledger.config.job import load_job
from splitledger.config.node import load_node
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.protocol.ports import LinkError
from splitledger.transport.network import TlsNetwork
from splitledger.transport.routes import Routes

NODE = 'name = "ledger-0"\nrun = "r"\njob = "j"\ncredentials = "c"\nstate = "s"\nservers = {}\n'


def member(name: str) -> str:
    return f'[members.{name}]\nclient = "a:1"\npeer = "a:2"\n'


@pytest.mark.parametrize(
    ("lines", "words"),
    [
        (member("ledger-0") + 'peir = "a:3"', "Did you mean `peer`?"),
        ("".join(member(f"ledger-{n}") for n in range(5)), "`members.ledger-4`: the ledger has"),
        ('proxy = "http://site:pa#ss@proxy:3128"', "as %23"),
        ('proxy = "http://site:pa[ss@proxy:3128"', "`proxy`"),
        ('proxy = "https://proxy"', "http://NAME:PASSWORD@HOST:PORT"),
    ],
)
def test_a_bad_node_file_names_the_fix(tmp_path: Path, lines: str, words: str) -> None:
    (path := tmp_path / "node.toml").write_text(NODE + lines)
    with pytest.raises(BadInputError) as error:
        load_node(path)
    assert words in str(error.value) and "site:pa" not in str(error.value)


@pytest.mark.parametrize("key", ["epochs", "trunk_servers"])
def test_a_number_that_no_run_could_hold_is_named(tmp_path: Path, key: str) -> None:
    (path := tmp_path / "job.toml").write_text(f"studies = [32]\n{key} = {2**62}")
    with pytest.raises(BadInputError, match=f"`{key}`: expected `int` <="):
        load_job(path)


def test_an_alliance_has_no_fifth_ledger_member(tmp_path: Path) -> None:
    """A bootstrap from three disks of five could miss a commit."""
    (tmp_path / "job.toml").write_text("studies = [32]\ntrunk_servers = 1")
    hosts = "".join(f'ledger-{n} = "host{n}"\n' for n in range(5))
    (path := tmp_path / "all.toml").write_text(f'job = "job.toml"\n[hosts]\ntrunk-0 = "a"\n{hosts}')
    with pytest.raises(BadInputError, match=r"`hosts\.ledger-4`: the ledger has"):
        load_alliance(path)


@pytest.mark.parametrize("digits", [0, 32, 62])
def test_a_secret_that_is_cut_short_is_not_used(tmp_path: Path, digits: int) -> None:
    """Anyone could work out the bottom and the label noise that an empty one keys."""
    credentials = Credentials(tmp_path)
    credentials.request("hospital-0")
    assert len(credentials.secret()) == 32
    credentials.secret_file.write_text(credentials.secret_file.read_text()[:digits])
    with pytest.raises(BadInputError, match="Restore the hospital's secret"):
        credentials.secret()


def test_a_port_that_cannot_exist_is_named(tmp_path: Path) -> None:
    credentials = Authorities.found(tmp_path / "authorities").issue("trunk-0", tmp_path / "own")
    with pytest.raises(BadInputError, match="Set `listen`"):
        asyncio.run(TlsNetwork(credentials, {}, "127.0.0.1:99999").serve(mock.AsyncMock()))
    with pytest.raises(LinkError, match="is not a valid address"):
        asyncio.run(Routes(None).connect("127.0.0.1:" + "9" * 5000))


def test_a_request_is_never_for_the_key_of_an_earlier_one(tmp_path: Path) -> None:
    """That key may have been stolen with the folder. The operator may sign either request."""
    authorities = Authorities.found(tmp_path / "authorities")
    own = authorities.issue("trunk-0", tmp_path / "own")
    signed = [authorities.sign("trunk-0", own.request("trunk-0")) for _ in range(3)]
    assert signed[0].key != signed[1].key != signed[2].key
    for certificate in signed[1:]:
        own.install(certificate)
        assert own.key_of(certificate) == own.key
    assert not list(own.folder.glob("next-key*"))
