"""How the alliance's certificates stand, by the record that its authorities keep."""

import datetime
from collections.abc import Iterator

from splitledger.config.folder import RunFolder
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate, utc_now

_LATELY = datetime.timedelta(days=30)


def describe_holders(authorities: Authorities) -> Iterator[str]:
    for name, certificates in authorities.in_force().items():
        yield _describe(name, certificates)


def certificate_warnings(folder: RunFolder) -> Iterator[str]:
    """Of the nodes that may soon have no valid certificate. Only the alliance's folder knows."""
    if folder.authorities.is_dir():
        for name, certificates in Authorities(folder.authorities).in_force().items():
            if all(each.expires_soon for each in certificates) or _lapsing(certificates):
                yield _describe(name, certificates)


def _lapsing(certificates: list[Certificate]) -> Certificate | None:
    """Returns an older one that ends about now. That a renewal was signed does not install it."""
    ending = (each for each in certificates[-2::-1] if each.expires_soon)
    return next((each for each in ending if utc_now() - each.expires < _LATELY), None)


def _describe(name: str, certificates: list[Certificate]) -> str:
    if not certificates:
        return f"{name}: its certificate is revoked"
    *older, newest = certificates
    words = f"{name}: its certificate {'expired' if newest.has_expired else 'expires'} on "
    words += newest.expiry + (", so renew it" if newest.expires_soon else "")
    if lapsing := _lapsing(certificates):
        return (
            f"{words}, but one that it may still use is valid only until "
            f"{lapsing.expiry}. When it has installed the new one, run `splitledger "
            f"certificate revoke DIR {name} --keep-newest`"
        )
    valid = sum(not each.has_expired for each in older)
    return f"{words}; {valid} older certificate(s) are also valid" if valid else words
