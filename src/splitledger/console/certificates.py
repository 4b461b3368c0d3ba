"""How the alliance's certificates stand, by the record that its authorities keep."""

import datetime
from collections.abc import Iterator
from pathlib import Path

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.errors import BadInputError
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate, utc_now
from splitledger.identity.credentials import Credentials
from splitledger.monitoring.metrics import Metrics

_LATELY = datetime.timedelta(days=30)


def describe_holders(authorities: Authorities) -> Iterator[str]:
    for name, certificates in authorities.in_force().items():
        yield _describe(name, certificates, authorities.may_be_in_use(name))
    yield from _disputes(authorities)


def certificate_warnings(folder: RunFolder) -> Iterator[str]:
    """Of the nodes that may soon have no valid certificate. Only the alliance's folder knows."""
    if folder.authorities.is_dir():
        yield from _disputes(authorities := Authorities(folder.authorities))
        for name, certificates in authorities.in_force().items():
            in_use = authorities.may_be_in_use(name)
            if all(each.expires_soon for each in certificates) or _lapsing(in_use):
                yield _describe(name, certificates, in_use)


def describe_disputes(folder: RunFolder) -> list[str]:
    return [*_disputes(Authorities(folder.authorities))] if folder.authorities.is_dir() else []


def _disputes(authorities: Authorities) -> Iterator[str]:
    for name in filter(authorities.is_disputed, authorities.holders()):
        yield (
            f"{name}: two holders of its key have asked to renew it, so the key was stolen or an "
            "old kit was restored. Renew it with `splitledger certificate sign`, and then run "
            f"`splitledger certificate revoke DIR {name} --keep-newest`"
        )


def exposition(folder: RunFolder) -> bytes:
    """Another operator's kit knows only its own certificate. A revoked node has no metrics."""
    metrics = Metrics("splitledger_certificate")

    def tell(name: str, expires_s: float) -> None:
        words = "When the certificate expires that the node may be using"
        metrics.gauge("expiry_timestamp_seconds", words, expires_s, node=name)

    try:
        if not folder.authorities.is_dir():
            own = Certificate.read(Credentials(Path(folder.node(OPERATOR).credentials)).certificate)
            tell(own.name, own.expires.timestamp())
            return metrics.exposition()
        authorities = Authorities(folder.authorities)
        for name in authorities.holders():
            if in_use := authorities.may_be_in_use(name):
                tell(name, (_lapsing(in_use) or in_use[-1]).expires.timestamp())
                words = "1 if two holders of the node's key have asked to renew it"
                metrics.gauge("disputed", words, authorities.is_disputed(name), node=name)
        tell("authorities", authorities.expires.timestamp())
    except (OSError, ValueError, BadInputError):  # a record that cannot be read must alert too
        tell("authorities", 0)
    return metrics.exposition()


def _lapsing(certificates: list[Certificate]) -> Certificate | None:
    """Returns an older one that ends about now. That a renewal was signed does not install it."""
    ending = (each for each in certificates[-2::-1] if each.expires_soon)
    return next((each for each in ending if utc_now() - each.expires < _LATELY), None)


def _describe(name: str, certificates: list[Certificate], in_use: list[Certificate]) -> str:
    if not certificates:
        return f"{name}: its certificate is revoked"
    *older, newest = certificates
    words = f"{name}: its certificate {'expired' if newest.has_expired else 'expires'} on "
    words += newest.expiry + (", so renew it" if newest.expires_soon else "")
    if newest.is_self_renewed:
        words += f", and was renewed by the node on {newest.signed_at:%Y-%m-%d}"
    if (lapsing := _lapsing(in_use)) and newest.is_self_renewed:
        return f"{words}. It may still use one that is valid only until {lapsing.expiry}"
    if lapsing:
        return (
            f"{words}, but one that it may still use is valid only until "
            f"{lapsing.expiry}. When it has installed the new one, run `splitledger "
            f"certificate revoke DIR {name} --keep-newest`"
        )
    valid = sum(not each.has_expired for each in older)
    return f"{words}; {valid} older certificate(s) are also valid" if valid else words
