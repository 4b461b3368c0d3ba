"""The list of the PACS that this machine may ask, with the login for each.

`scans.dicomweb` only chooses from this list. Job files, kits and baselines are passed from hand to
hand, so none of them can name the list, add an address to it, or hold a password.
"""

import os
import stat
from pathlib import Path
from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from splitledger.config.files import Section, read_toml
from splitledger.errors import BadInputError, SourceError, is_passing

VARIABLE, USUAL_PATH = "SPLITLEDGER_PACS", "/etc/splitledger/pacs.toml"
UNSENT = "Ask the PACS's administrator why, or remove the row."  # if it has what it does not send

_GUIDE = "See docs/how-to/scans.md#read-from-a-pacs."


class Login(Section, frozen=True, kw_only=True):
    address: str
    user: str | None = None
    password: str | None = None
    token: Annotated[str, Meta(pattern=r"\A[!-~]+\Z")] | None = None  # as a header can carry it
    authority: str | None = None  # the certificate that has signed the PACS's own

    def __post_init__(self) -> None:
        if (self.user is None) != (self.password is None) or (self.user and self.token):
            raise ValueError("give both `user` and `password`, or only `token`, or none of them.")

    def __repr__(self) -> str:
        return "Login(...)"


class _Listed(Section, frozen=True, kw_only=True):
    pacs: tuple[Login, ...] = ()


def list_path() -> Path:
    return Path(os.environ.get(VARIABLE) or USUAL_PATH)


def login_for(address: str) -> Login:
    """Reads the list anew each time, so that a new password or token needs no restart."""
    path = list_path()
    try:
        mode, listed = path.stat().st_mode, read_toml(path, _Listed).pacs
    except FileNotFoundError:
        mode, listed = 0, ()
    except PermissionError:
        raise SourceError(f"{path}: this user may not read it. {_GUIDE}") from None
    except BadInputError as error:
        if is_passing(error):
            raise
        raise SourceError(f"{error} {_GUIDE}") from None
    if not (own := [each for each in listed if each.address.rstrip("/") == address.rstrip("/")]):
        raise SourceError(
            f"`scans.dicomweb` is {address}, which {path} does not list. If that is this site's "
            f"own PACS, add it there. {_GUIDE}"
        )
    if len(own) > 1:
        raise SourceError(f"{path} lists {address} {len(own)} times. Keep one.")
    has_secrets = any(each.password or each.token for each in listed)
    if mode & (stat.S_IWOTH | stat.S_IROTH * has_secrets):
        raise SourceError(f"{path} is open to every user of this machine. Run `chmod o= {path}`.")
    if authority := own[0].authority:
        if not (path.parent / authority).is_file():
            raise SourceError(f"{path}: `authority` names {authority}, which is no file. Fix it.")
        if b"-----BEGIN " not in (path.parent / authority).read_bytes():
            fix = "Convert it with `openssl x509 -inform der`."
            raise SourceError(f"{path}: `authority` names {authority}, which is not PEM. {fix}")
        return replace(own[0], authority=str(path.parent / authority))
    return own[0]
