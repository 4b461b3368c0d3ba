"""How the alliance's certificates stand, by the record that its authorities keep."""

from collections.abc import Iterator

from splitledger.config.folder import RunFolder
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate


def describe_holders(authorities: Authorities) -> Iterator[str]:
    for name, certificates in authorities.in_force().items():
        yield _describe(name, certificates)


def certificate_warnings(folder: RunFolder) -> Iterator[str]:
    """Of the nodes that have none in force, or soon will not. Only the alliance's folder knows."""
    if folder.authorities.is_dir():
        for name, certificates in Authorities(folder.authorities).in_force().items():
            if all(each.expires_soon for each in certificates):
                yield _describe(name, certificates)


def _describe(name: str, certificates: list[Certificate]) -> str:
    if not certificates:
        return f"{name}: its certificate is revoked"
    *older, newest = certificates
    words = f"{name}: its certificate {'expired' if newest.has_expired else 'expires'} on "
    words += newest.expiry + (", so renew it" if newest.expires_soon else "")
    valid = sum(not each.has_expired for each in older)
    return f"{words}; {valid} older certificate(s) are also valid" if valid else words
