"""An old request, a repeated `sign` and an unused renewal mislead nobody."""

from pathlib import Path

import pytest

from splitledger.config.folder import RunFolder
from splitledger.console.certificates import certificate_warnings
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials

SITE = "hospital-0"


@pytest.fixture
def authorities(tmp_path: Path) -> Authorities:
    return Authorities.found(RunFolder(tmp_path).authorities)


@pytest.fixture
def own(tmp_path: Path) -> Credentials:
    return Credentials(tmp_path / "own")


@pytest.mark.parametrize("fate", ["revoked", "replaced"])
def test_an_old_key_is_never_signed_again(authorities, own, fate) -> None:
    first = authorities.sign(SITE, old := own.request(SITE))
    if fate == "revoked":
        authorities.revoke(SITE, [first])
    else:
        authorities.sign(SITE, own.request(SITE))
    before = len(authorities.issued(SITE))
    with pytest.raises(BadInputError, match="revoked or replaced"):
        authorities.sign(SITE, old)
    authorities.sign(SITE, own.request(SITE))
    assert len(authorities.issued(SITE)) == before + 1


def test_both_certificates_of_a_repeated_sign_are_the_newest(authorities, own) -> None:
    first, request = authorities.sign(SITE, own.request(SITE)), own.request(SITE)
    for _ in range(2):
        authorities.sign(SITE, request)
    assert [each.serial for each in authorities.superseded(SITE)] == [first.serial]


def test_a_renewal_that_may_not_be_installed_hides_no_expiry(authorities, own, tmp_path) -> None:
    in_use = authorities.sign(SITE, own.request(SITE), days=2)
    authorities.sign(SITE, own.request(SITE))
    assert in_use.expiry in "".join(certificate_warnings(RunFolder(tmp_path)))
    authorities.revoke(SITE, authorities.superseded(SITE))
    assert not [*certificate_warnings(RunFolder(tmp_path))]
