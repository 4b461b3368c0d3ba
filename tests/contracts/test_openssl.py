"""A release of pyOpenSSL or cryptography that lacks something we use is named before any use."""

import re
from pathlib import Path

import pytest
from OpenSSL import SSL

from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.transport import openssl
from splitledger.transport.network import TlsNetwork


def test_every_binding_that_is_used_is_checked(monkeypatch: pytest.MonkeyPatch) -> None:
    used = set(re.findall(r"\b_lib\.(\w+)", Path(openssl.__file__).read_text()))
    assert "SSL_read" in used
    for name in used:
        with monkeypatch.context() as patch:
            patch.delattr(openssl._lib, name)
            with pytest.raises(BadInputError, match=f"cryptography has no `{name}`"):
                openssl.check_libraries()


def test_a_node_says_what_is_missing(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    credentials = Authorities.found(tmp_path / "authorities").issue("hospital-0", tmp_path / "own")
    monkeypatch.delattr(SSL.Context, "clear_mode")
    with pytest.raises(BadInputError, match=r"pyOpenSSL has no `clear_mode`.*Install splitledger"):
        TlsNetwork(credentials, {})
