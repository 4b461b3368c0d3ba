"""Decides when one grey picture may stand for all the channels of a network.

Three channels are usually red, green and blue, and a grey picture is the same in each. Any other
channels are different things, such as views or the sequences of an MRI, and none can be made up.
"""

from collections.abc import Iterator, Mapping

from splitledger.errors import BadInputError
from splitledger.learning.studies import Shape

COLOURS = 3


def require_enough(channels: int, shape: Shape) -> None:
    """Refuses a scan with so many channels, unless they are the network's, or grey or colour."""
    if shape[0] not in (1, COLOURS, channels):
        raise BadInputError(
            f"it has {channels} channel{'s' * (channels > 1)}, and the network takes {shape[0]}. "
            "Give every channel, along the fourth axis of a NIfTI file or from a `Dataset`."
        )


def lacking(has_separate: Mapping[str, bool | None]) -> Iterator[str]:
    """Yields a problem for each study that lacks channels which another study has.

    By a study's name, `has_separate` says whether it has channels that need not be colours. It is
    None for a study that gives every channel, all alike.
    """
    if whole := next((name for name in has_separate if has_separate[name]), None):
        for name in (name for name in has_separate if has_separate[name] is False):
            yield (
                f"{name}: it lacks the {COLOURS} separate channels that {whole} has. Give it all "
                f"{COLOURS} in the same way, or leave it out."
            )
