"""A trunk server's copies of the certificates that no person has signed.

A list revokes a certificate by its serial number, so `revoke` must know each one. A console signs
renewals at any time, and an operator's folder that is restored from a backup lacks those since. So
a server stores each renewal before it passes that on, and any other that a peer shows to it.
"""

from collections.abc import Iterable

from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, write_private
from splitledger.storage.files import files_in


class Renewed:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials, self._folder = credentials, credentials.enrolment / "renewed"
        self._stored: set[int] = set()  # serial numbers, by this process

    def lacking(self, certificates: Iterable[Certificate]) -> list[Certificate]:
        return [e for e in certificates if e.serial not in self._stored and e.is_self_renewed]

    def store(self, certificates: Iterable[Certificate]) -> None:
        for each in certificates:
            write_private(self._folder / f"{each.name}.{each.serial:x}.der", each.der)
            self._stored.add(each.serial)

    def valid(self) -> list[bytes]:
        """Returns those that have not expired. A damaged one is left to the other servers."""
        stored = (path.read_bytes() for path in files_in(self._folder, "*.der"))
        read = filter(None, map(self._credentials.of_the_alliance, stored))
        return [each.der for each in read if not each.has_expired]
