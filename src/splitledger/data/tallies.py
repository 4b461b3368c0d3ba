"""Stands for a set of dropped patients in six bytes, and finds that set again among a kit's lists.

A `Join` has room for no more. A *tally* has the number of patients, and a digest of their keyed
IDs. It cannot name them, so a kit tries the sets that it may once have had. Nearly always, those
are its earliest patients. But a restored kit may be given its lost drops again after later ones,
or mixed with those. The tries are so few that a wrong set fits less than once in 200,000 searches.
"""

import functools
import itertools
import operator
from collections.abc import Collection, Iterable, Iterator, Sequence

Lists = Sequence[Sequence[bytes]]  # of keyed IDs, in the order in which they were given

_COUNT_BYTES, _DIGEST_BYTES = 2, 4
_NEAR_LISTS, _NEAR_PATIENTS = 5, 8  # either way from where the earliest patients would end


def tally_of(patients: Collection[bytes]) -> bytes:
    """It is empty if there are none."""
    if not patients:
        return b""
    count: int = (len(patients) - 1) % 256**_COUNT_BYTES
    return count.to_bytes(_COUNT_BYTES) + _digest_of(patients).to_bytes(_DIGEST_BYTES)


def count_in(tally: bytes) -> int:
    """Returns the number of its patients, unless that is larger by a multiple of 65,536."""
    return 1 + int.from_bytes(tally[:_COUNT_BYTES])


def find(tally: bytes, lists: Lists) -> frozenset[bytes] | None:
    """Returns the patients with that tally, if it finds them. A later list never spoils that."""
    if not tally:
        return frozenset()
    every, digest = [*dict.fromkeys(itertools.chain(*lists))], int.from_bytes(tally[_COUNT_BYTES:])
    for count in range(count_in(tally), len(every) + 1, 256**_COUNT_BYTES):
        for chosen in _choices_of(lists, count):
            found = [*dict.fromkeys(itertools.chain(*chosen, every[:count]))][:count]
            if _digest_of(found) == digest:
                return frozenset(found)
        sure = every[: max(0, count - _NEAR_PATIENTS)]
        near, rest = every[len(sure) : count + _NEAR_PATIENTS], digest ^ _digest_of(sure)
        for some in itertools.combinations(near, count - len(sure)):
            if _digest_of(some) == rest:
                return frozenset([*sure, *some])
    return None


def _choices_of(lists: Lists, count: int) -> Iterator[Lists]:
    """Yields the lists to take before the earliest patients: none, any one, or some near ones."""
    yield ()
    yield from ([each] for each in lists)
    so_far, end = set[bytes](), 0
    while len(so_far) < count:
        so_far.update(lists[end])
        end += 1
    near = lists[max(0, end - _NEAR_LISTS) : end + _NEAR_LISTS]
    for size in range(2, len(near)):
        yield from itertools.combinations(near, size)


def _digest_of(patients: Iterable[bytes]) -> int:
    """Each ID is already a keyed digest."""
    numbers = (int.from_bytes(patient[:_DIGEST_BYTES]) for patient in patients)
    return functools.reduce(operator.xor, numbers, 0)
