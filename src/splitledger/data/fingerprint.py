"""What a hospital's studies were when it began, so that a later change is noticed and named.

A rebuild and a replay compute old steps again, and need the very same studies. The fingerprint has
two digests for each study, of its decoded scan and of its labels. So a file may be moved or have
its header rewritten, and another decoder is noticed if it changes a bit. The digests are keyed by
the hospital's secret, and lie with its credentials, as they must outlast its state.
"""

from pathlib import Path

import msgspec

from splitledger.data.own_studies import OwnStudies
from splitledger.errors import BadInputError
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import write_durably

_Fingerprint = dict[str, tuple[bytes, bytes]]


def hold_to(path: Path, own: OwnStudies, secret: bytes) -> None:
    """Raises `BadInputError` if `path` holds the fingerprint of other studies."""
    try:
        then = msgspec.msgpack.decode(path.read_bytes(), type=_Fingerprint)
    except FileNotFoundError:
        return
    except (OSError, msgspec.DecodeError):
        raise BadInputError(
            f"{path} cannot be read. Restore it, or remove it if no study has changed."
        ) from None
    now = _fingerprint(own, secret)
    names = sorted(then.keys() | now.keys())
    changes = [f"{n}: {how}" for n in names if (how := _change(then.get(n), now.get(n)))]
    if changes:
        heading = (
            f"{own.origin}: these studies have changed since this hospital began. Put them back as "
            f"they were, and keep corrections for the next run. Only if it has not yet saved a "
            f"step, remove {path} instead."
        )
        raise BadInputError("\n  ".join([heading, *changes]))


def take(path: Path, own: OwnStudies, secret: bytes) -> None:
    """Unless it has been taken."""
    if path.exists():
        return
    try:
        write_durably(path, msgspec.msgpack.encode(_fingerprint(own, secret)))
    except OSError as error:
        raise BadInputError(f"{path}: {error.strerror}. Let this user write there.") from None


def _fingerprint(own: OwnStudies, secret: bytes) -> _Fingerprint:
    return {
        study.name: (
            private_digest(secret, own.known[study.name].digest),
            private_digest(secret, study.name.encode() + study.labels.tobytes() + use),
        )
        for use, studies in ((b"training", own.training), (b"held out", own.held_out))
        for study in studies
    }


def _change(then: tuple[bytes, bytes] | None, now: tuple[bytes, bytes] | None) -> str | None:
    if then is None or now is None:
        return "is new" if then is None else "is gone"
    if then[0] != now[0]:
        return "has another picture"
    return "has other labels, or is held out differently" if then[1] != now[1] else None
