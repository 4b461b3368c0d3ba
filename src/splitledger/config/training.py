"""The `[training]` table of a job, and the size of a round and the staleness bound by default.

A key that is left out follows from the job's size. The other defaults are in
`learning/hyperparameters.py`.
"""

from typing import Annotated, Literal

from msgspec import Meta

from splitledger.config.files import Section

Optimiser = Literal["muon", "adam", "sgd"]
Rate = Annotated[float, Meta(ge=0, le=1)]

_STEPS_A_SERVER = 1500  # with fewer, staleness costs accuracy: see journal/many-sites.md
_FEWEST_SERVERS = 3  # so that one can be lost


class Training(Section, frozen=True, kw_only=True):
    round_steps: Annotated[int, Meta(ge=1)] | None = None
    """The fewest saved steps in one update of the trunk. The default is max(24, servers), but at
    most steps / 200 and at least 2. Servers with many cores may get more."""

    staleness_steps: Annotated[int, Meta(ge=0)] | None = None
    """A step that is staler than this counts for less in the trunk. The default is max(16, 6 ×
    round_steps)."""

    optimiser: Optimiser = "muon"
    """`"muon"`, `"adam"` or `"sgd"`."""

    bottom_learning_rate: Rate | None = None
    """The peak rate of each bottom. The default is 0.02 × √min(4, 2500 / the hospital's steps). A
    rate of 0 freezes any part."""

    trunk_learning_rate: Rate | None = None
    """The trunk's peak rate. The default is 0.015 × √min(1, 3125 / rounds)."""

    head_learning_rate: Rate | None = None
    """The peak rate of each head. The default is 0.001, and more for the bias of the logits."""

    momentum: Annotated[float, Meta(ge=0, lt=1)] | None = None
    """The momentum of all parts. The default runs from 0.8 for a short job to 0.95 for a long
    job."""

    weight_decay: Rate | None = None
    """The weight decay of the trunk's matrices. The default is min(0.5, 5 / (the trunk's default
    rate × rounds)) with Muon, and otherwise 0."""

    schedule: Literal["decay", "constant"] = "decay"
    """With `"decay"`, the rates warm up, stay level and fall to zero. The alternative is
    `"constant"`."""

    look_ahead: bool = True
    """Computes each step with a prediction of the trunk's future weights."""

    # Makes the best epoch the result, and not the last (see `protocol/epochs.py`). In one run on
    # PneumoniaMNIST, their held-out AUROCs were 0.942 and 0.933, and part of that gain is luck. It
    # is off because it costs a snapshot for each epoch, and the studies that choose the epoch then
    # flatter its score. Turn it on for a job of many epochs. See journal/best-epoch.md.
    keep_best: bool = False
    """Takes a snapshot after each epoch, and uses the best epoch as the result."""

    # Stops after this many epochs without a better one. With 3, that same run stopped after 993 of
    # its 2,280 steps. It is off because it leaves out epochs that the job asked for. Set it if you
    # cannot tell how many epochs the model needs. See journal/best-epoch.md.
    patience: Annotated[int, Meta(ge=1)] | None = None
    """Stops after this many epochs without a better score, and turns on `keep_best`."""

    # A server that errs only now and then is caught too, and no wrong step is saved. It is off
    # because the servers then compute and receive every pass twice. Turn it on if a replay must be
    # exact whatever one machine does. See journal/faulty-servers.md.
    check_every_pass: bool = False
    """A second server repeats every pass before its step is saved. By default, one pass in 64 is
    repeated."""

    @property
    def keeps_best(self) -> bool:
        return self.keep_best or self.patience is not None


def round_steps(training: Training, total_steps: int, servers: int) -> int:
    """The fewest saved steps that close a round. It takes more if more are waiting.

    More servers save more steps while a round is closed, and each is sent every version. Rounds
    grow with them, so that a step costs no more and is as many rounds stale. A short job needs its
    updates more than that.
    """
    return training.round_steps or max(2, min(max(24, servers), total_steps // 200))


def length_warning(total_steps: int, servers: int) -> str | None:
    """Each server keeps steps running, and a short job has few rounds to make up for stale ones."""
    suited = max(_FEWEST_SERVERS, total_steps // _STEPS_A_SERVER)
    if servers <= suited:
        return None
    return (
        f"A job of {total_steps:,} steps is short for {servers} trunk servers: its gradients will "
        f"be stale, and it may learn less than it could. Set `trunk_servers = {suited}`, or raise "
        "`epochs`."
    )


def staleness_steps(training: Training, round_steps: int) -> int:
    """The most stale that a step may be and still enter the trunk at full weight."""
    if training.staleness_steps is not None:
        return training.staleness_steps
    return max(16, 6 * round_steps)
