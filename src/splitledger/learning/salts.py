"""Makes the weights and the settlements of a protected job unlike those of any other run.

Their digests leave the hospital. The secret keys those, so nobody can test a guess. But equal bytes
would still give equal digests, and a state has flags of the true labels (`untrained.py`). So two
jobs whose weights do not move would show whether the hospital has a true case of a finding.

A *salt* is a few numbers that no pass reads. A state's salt stands for its run, and the state
counts its steps itself. A settlement's salt stands for both. For a vote, see `vote_digest`.
"""

import torch

from splitledger.config.job import Job
from splitledger.config.versions import FOURTH
from splitledger.learning import draws
from splitledger.learning.adding import KEPT
from splitledger.learning.optimisers import updates_in
from splitledger.learning.tensors import Tensors, decode_unaligned, encode

_SALT = f"{KEPT}salt"


def in_first_state(state: bytes, job: Job, run: str) -> bytes:
    if job.privacy.label_epsilon is None or job.versions.arithmetic <= FOURTH.arithmetic:
        return state
    return encode(decode_unaligned(state) | _salt(run))


def for_a_settlement(state: Tensors) -> Tensors:
    return _salt(state[_SALT].numpy().tobytes(), updates_in(state)) if _SALT in state else {}


def _salt(*key: draws.Key) -> Tensors:
    return {_SALT: torch.tensor(draws.uniform((6,), "salt", *key))}
