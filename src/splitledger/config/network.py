"""The `[network]` table of a job: which network to train."""

from typing import Annotated, Any

from msgspec import Meta

from splitledger.config.files import Section

STAND_IN = "splitledger.learning.stand_in:build"


class NetworkChoice(Section, frozen=True, kw_only=True):
    build: Annotated[str, Meta(pattern=r"^\w+(\.\w+)*:\w+$")] = STAND_IN  # package.module:function
    path: str | None = None  # a folder to import it from, if it is not installed
    options: dict[str, Any] = {}  # passed to the function by keyword
