"""The job file: what to train, on how many machines, and which faults to rehearse."""

import fnmatch
import functools
import math
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from blake3 import blake3
from msgspec import Meta
from msgspec.structs import force_setattr, replace

from splitledger.config import training
from splitledger.config.chosen import MOST_IN_FLIGHT, Chosen, chosen_for_run, left_open, only
from splitledger.config.files import Section, read_toml
from splitledger.config.limits import Limits, LimitsOf
from splitledger.config.names import (
    EVERY_HOSPITAL,
    Sites,
    as_choices,
    by_name,
    check_names,
    in_order,
    listed_if_numbered,
    plain,
)
from splitledger.config.network import NetworkChoice
from splitledger.config.numerics import Numerics
from splitledger.config.scans import Scans, Window, check_window
from splitledger.config.timing import USUAL_LEASE_S, Timing
from splitledger.config.training import Training
from splitledger.config.versions import (
    FIRST,
    FOLDER_FORMAT,
    FROM_A_LATER_RELEASE,
    NEWEST,
    OLDEST_FORMAT,
    UNRECORDED,
    Versions,
    versions_of_run,
)
from splitledger.errors import BadInputError

USUAL_BATCH_SIZE = 32
USUAL_IN_FLIGHT, USUAL_MEMORY_MIB = 4, 512  # no less is ever chosen: see `operations/sizing.py`
MEMBERS = ("ledger-0", "ledger-1", "ledger-2", "ledger-3")

_MOST_PARTS = 5000  # of hospitals, over the epochs' snapshots, all of which a `Status` must hold
_DECIDING = (  # with `studies`
    *("seed", "epochs", "batch_size", "in_flight", "trunk_servers"),
    *("start", "network", "data", "privacy", "training", "numerics", "versions"),
)
# Stored identities name these keys even where they have their defaults. No other key is named while
# it has its default, so a key that a later release adds leaves a stored run's identity as it is.
_ALWAYS_NAMED = frozenset(
    (
        *("seed", "epochs", "batch_size", "in_flight", "trunk_servers"),
        *("network.build", "network.options", "network.files", "data.findings"),
        *("privacy.common_start", "numerics.trunk", "numerics.threads_a_pass"),
        *("training.optimiser", "training.schedule", "training.look_ahead", "training.keep_best"),
    )
)

Count = Annotated[int, Meta(ge=1, le=10**9)]
BatchSize = Annotated[int, Meta(ge=1, le=4096)]
Positive = Annotated[float, Meta(gt=0, le=1e9)]
NonNegative = Annotated[float, Meta(ge=0, le=1e9)]
Action = Literal[
    "kill",
    "pause",
    "slow",
    "isolate",
    "mute",
    "deafen",
    "wipe",
    "rollback",
    "damage",
    "vanish",
    "snapshot",
]


class Data(Section, frozen=True, kw_only=True):
    findings: tuple[str, ...] = ()
    """The names of the model's outputs. With this key, each hospital trains on its own scans."""

    npz: str | None = None
    """A MedMNIST file of 8-bit grey pictures. Its training split is divided according to `studies`,
    and every hospital is scored on its test split, or with `keep_best` on its validation split."""

    # How many findings that file has. With one model the servers have the head, but not the file.
    npz_findings: Annotated[int, Meta(ge=1, le=10_000)] = 1
    """The number of findings in `npz`. Only a job with `one_model` needs this key."""

    held_out: Count | None = None
    """The number of synthetic studies on which each hospital is scored. The default is 2 to 64
    batches."""

    # With which the one model reads scans. `scans.window` gives it, but `[scans]` does not travel.
    window: Window = None
    """With `one_model`: the window with which all scans are read. The default is the job's
    `scans.window`."""

    def __post_init__(self) -> None:
        check_window(self.window)
        if self.findings and (self.npz or self.held_out):
            raise ValueError(
                "`npz` and `held_out` cannot be used with `findings`. Remove `npz` and `held_out`."
            )
        # Each spelling would be given noise of its own, and together they would give a label away.
        if not all(map(str.isprintable, self.findings)):
            raise ValueError("`findings` has a name with a control character. Remove that.")
        if len({*map(plain, self.findings), "file", "held out"}) < len(self.findings) + 2:
            raise ValueError(
                "`findings` repeats a name, or uses the reserved name `file` or `held_out`. Rename "
                "that finding."
            )

    @property
    def is_real(self) -> bool:
        """Whether the studies are read from files, and not made up."""
        return bool(self.findings or self.npz)


class Privacy(Section, frozen=True, kw_only=True):
    # Protects the labels, with this epsilon for each finding. A value of 2 lowers the AUROC of a
    # server's best attack on the gradients from 1.000 to 0.881. It is off because it lowers the
    # model's AUROC too: by about 0.01 in the main job, and by about 0.03 in a tenth of that job.
    # Set it if the hospitals do not trust the servers with their labels, and have many studies. See
    # journal/label-protection.md.
    label_epsilon: Annotated[float, Meta(ge=0.01, le=1e9)] | None = None
    """Protects each label with differential privacy. By default, hospitals refuse a job without
    this key, or with a value above 5."""

    # Adds noise to each scan, which spans about -2 to 2. On PneumoniaMNIST, 0.5 cut the fine detail
    # that a known bottom gives away from 1.00 to 0.52, and the AUROC from 0.939 to 0.921. It is off
    # because every recovered scan could still be matched to its original. Set it only if fine
    # detail must be hidden, and check it with `leakage`. See journal/leakage.md.
    scan_noise: Annotated[float, Meta(gt=0, le=100)] | None = None
    """Adds noise to each scan, whose values run from -2 to 2. The noise does not prevent
    reconstruction."""

    # Bottoms start from the seed, and not each from its site's secret. That gained about 0.008 of
    # AUROC with 100 sites, and 0.005 with 400, on one seed. It is off because a server can then
    # reconstruct the scans exactly. Turn it on for many small sites that trust the servers with
    # their scans. See journal/many-sites.md.
    common_start: bool = False
    """Starts all bottoms from the same public weights. Small hospitals learn more, but the servers
    can reconstruct scans exactly."""


class Start(Section, frozen=True, kw_only=True):
    """The run begins with the weights of a snapshot, and with new optimisers."""

    run: str
    """The earlier run's folder, or for `submit` the earlier job's name."""

    snapshot: Annotated[int, Meta(ge=0)] | None = None
    """The snapshot to start from. The default is the best epoch if the run kept it, and otherwise
    the last snapshot."""


class Disks(Section, frozen=True, kw_only=True):
    # For `run`. Elsewhere each hospital names its mirror in its node file. With a mirror, a
    # hospital that lost its state after 5,000 steps saved new steps within 9 s, where a rebuild
    # made about 3 steps a second. It is off because `run` keeps both copies in one folder. Turn it
    # on so that history can be pruned, or to rehearse a lost disk. See journal/disks.md.
    mirror: bool = False
    """Only for `run`: gives each hospital a second copy of its weights."""

    # Limits the sums and checkpoints on any one trunk server. With 2,048, a job of DenseNet-121
    # kept at most 1,529 MiB instead of 6,650 MiB. It is off because a kit cannot replay pruned
    # steps, so by default a server prunes only once history has half of the room on its disk. Set
    # it to leave more room for later jobs, or to keep more history. See journal/disks.md.
    history_mib: Count | None = None
    """Prunes each server's history to this size. By default, the servers keep all of it."""

    # Lets `history_mib` and `prune` delete history although a hospital has no mirror. Its gain was
    # not measured apart from theirs. It is off because such a hospital cannot then recover from the
    # loss of its state disk. Turn it on only if the hospitals accept that. See journal/disks.md.
    prune_unmirrored: bool = False
    """Also prunes for hospitals that have no mirror and accept the risk."""


class Pace(Section, frozen=True, kw_only=True):
    target: str
    """A hospital's name, or `hospital-*` for all of them."""

    link_mbit_s: Positive | None = None
    """The bandwidth in each direction."""

    rtt_ms: NonNegative = 0
    """The round trip. `timing.silence_s` must be at least 2.2 round trips."""


class Event(Section, frozen=True, kw_only=True):
    at: Annotated[float, Meta(ge=0, le=1)]
    """The share of the job's steps, from 0 to 1, after which the fault happens."""

    action: Action
    """The kind of fault."""

    target: str | None = None
    """The node or the group of nodes."""

    for_s: NonNegative = 0
    """How many seconds the fault lasts."""


class Job(Section, frozen=True, kw_only=True, dict=True):  # `dict` holds the cached properties
    studies: Sites  # as the file has it. Read `founding`, which is the same for a list and a table.
    """The number of training studies at each hospital, as a list or as a table of names. With your
    own scans, an estimate is enough."""

    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    """The seed for the first weights of the trunk and the heads, and for synthetic studies. Each
    bottom also depends on its hospital's secret."""

    epochs: Count = 1
    """How many times each hospital trains on each of its studies."""

    batch_size: BatchSize = USUAL_BATCH_SIZE
    """The number of studies in one step, at most 4,096. A shorter last batch is trained too."""

    in_flight: Annotated[int, Meta(ge=1, le=MOST_IN_FLIGHT)] = USUAL_IN_FLIGHT
    """How many steps each hospital runs at once, at most 64. For your own network, splitledger may
    choose more if you leave this key out."""

    # Gives every step one time limit. The gain was not measured. It is off because a limit that is
    # too short for a hospital's link refuses all its steps, so each hospital measures its own. Set
    # it if you want one bound for all steps. See journal/measured-leases.md.
    lease_s: Positive | None = None
    """The time limit for a step, in seconds. By default, each hospital measures what it needs."""

    trunk_servers: Annotated[int, Meta(ge=1, le=1000)] = 3
    """The number of trunk servers. A submitted job uses all of them by default."""

    zones: Count | None = None
    """Only for `run`: the number of zones among which the servers are divided, in consecutive
    blocks."""

    trunk_memory_mib: Count = USUAL_MEMORY_MIB
    """The memory that each trunk server may use for steps and updates. For your own network,
    splitledger may choose more if you leave this key out."""

    # Retires a hospital that is absent for this long while another has trained all its steps, so
    # that the job ends without an operator. It is off because retiring is final, and an outage may
    # last for days. Set it if the job must end by itself. See journal/one-log.md.
    retire_after_s: Positive | None = None
    """Retires a hospital that is absent for this many seconds after another has finished. By
    default, the run waits."""

    start: Start | None = None
    """Starts from an earlier run's weights. `provision` does not accept this table."""

    network: NetworkChoice = msgspec.field(default_factory=NetworkChoice)
    """See docs/how-to/networks.md."""

    data: Data = Data()
    """A job with neither `findings` nor `npz` trains on synthetic studies."""

    scans: Scans | None = None
    """Where the scans are, on one machine. This table has the keys of `[scans]` in
    docs/reference/files.md#scans. In a path, `{hospital}` stands for each hospital's name."""

    privacy: Privacy = Privacy()
    """See docs/explanation/privacy.md."""

    training: Training = Training()
    """See docs/explanation/learning.md. The default rates are tuned for Muon, and follow from the
    job's numbers of `steps` and `rounds`."""

    numerics: Numerics = Numerics()
    """See docs/explanation/learning.md#faster-kernels-for-the-trunk."""

    timing: Timing = Timing()
    """Raise these timeouts if your links are slow or lose packets. All are in seconds."""

    disks: Disks = Disks()
    """See docs/how-to/runbook.md#limit-the-servers-disk-use."""

    pace: tuple[Pace, ...] = ()
    """Only for `run`: simulates a hospital's link. If several tables match, the last applies."""

    limits: tuple[LimitsOf, ...] = ()
    """Only for `run`: writes `[limits]` into a hospital's node file. If several tables match, the
    last applies."""

    event: tuple[Event, ...] = ()
    """Only for `run`: simulates a fault. See docs/how-to/one-machine.md#rehearse-faults."""

    written_in: str | None = None  # the folder of a `run`, at the time that it wrote this file
    # Who has come since the run began. The log says so, and never a job file: see `grown`.
    admitted: Sites = {}  # the studies of each later hospital, in the order in which they came
    added_servers: int = 0
    folder_format: int = FOLDER_FORMAT  # by which a run's own copy of the job file dates its folder
    versions: Versions = UNRECORDED  # likewise a run's own. See `with_versions`.
    chosen: Chosen = Chosen()  # likewise: the settings that the user left out
    counted: dict[str, int] = {}  # the studies of hospitals that have counted them: see `counting`

    def __post_init__(self) -> None:
        if self.versions == UNRECORDED:
            force_setattr(
                self, "versions", FIRST if self.folder_format == OLDEST_FORMAT else NEWEST
            )
        if not self.versions.are_known:
            raise ValueError(f"`versions`: {FROM_A_LATER_RELEASE}")
        if not self.studies:
            raise ValueError("`studies` names no hospital. Give each hospital's number of studies.")
        check_names("studies", self.studies)
        if (self.network.views > 1 or self.network.variables) and not self.data.findings:
            raise ValueError(
                "`network.views` and `network.variables` are for your own scans. Add "
                "`data.findings`."
            )
        if both := {*map(plain, self.network.variables or ())} & {*map(plain, self.data.findings)}:
            raise ValueError(
                f"`{min(both)}` is in both `network.variables` and `data.findings`, so the model "
                "would be given its own answer. Remove it from one."
            )
        if self.scans and not self.data.findings:
            raise ValueError("`[scans]` needs the job's `data.findings`. Name the findings there.")
        if self.data.window and not (self.network.one_model and self.data.findings):
            raise ValueError(
                "`data.window` needs `network.one_model` and `data.findings`. In any other job, "
                "each hospital sets its own `scans.window`."
            )
        if self.network.one_model and self.training.bottom_learning_rate:
            raise ValueError(
                "`network.one_model` freezes the bottom. Remove `training.bottom_learning_rate`."
            )
        if self.network.one_model and self.versions.arithmetic == FIRST.arithmetic:
            raise ValueError("`network.one_model` is only for new runs. Remove it from this one.")
        if self.staleness_steps < self.round_steps - 1:
            raise ValueError(
                "`training.staleness_steps` is so small that no round could be completed. Raise it "
                f"to {self.round_steps - 1} or more."
            )
        if self.training.check_every_pass and self.trunk_servers < 2:
            raise ValueError(
                "`training.check_every_pass` needs a second server to check the first. Raise "
                "`trunk_servers`, or remove the key."
            )
        if self.training.keeps_best and self.epochs * len(self.studies) > _MOST_PARTS:
            raise ValueError(
                "`training.keep_best` and `training.patience` take a snapshot after every epoch. "
                f"Lower `epochs` to {_MOST_PARTS // len(self.studies):,}, or remove those two keys."
            )
        for index, pace in enumerate(self.pace):
            _check_target(f"pace[{index}]", pace.target, [*self.hospitals, EVERY_HOSPITAL])
        for index, limits in enumerate(self.limits):
            _check_target(f"limits[{index}]", limits.target, [*self.hospitals, EVERY_HOSPITAL])
        if self.zones and self.zones > self.trunk_servers:
            raise ValueError(
                f"`zones` is {self.zones}, but there are only {self.trunk_servers} trunk servers "
                "to deal out. Lower `zones`, or raise `trunk_servers`."
            )
        zones = in_order({*self.zone_by_node.values()})
        groups = [*zones, "leader", "coordinator", EVERY_HOSPITAL, "trunk-*", "ledger-*", "*"]
        for index, event in enumerate(self.event):
            if event.action != "snapshot":
                _check_target(f"event[{index}]", event.target, [*self.nodes, *groups])
            elif event.target is not None:
                raise ValueError(
                    f"`event[{index}].target`: a snapshot has no target. Remove `target`."
                )

    @functools.cached_property
    def founding(self) -> dict[str, int]:
        """The studies of the hospitals that the run begins with. A table's order does not count."""
        given = by_name(self.studies)
        return {name: given[name] for name in in_order(given)}

    @functools.cached_property
    def planned(self) -> dict[str, int]:
        """The studies of every hospital: those of `founding`, and then those that came later."""
        return self.founding | by_name(self.admitted, len(self.studies))

    @property
    def hospitals(self) -> list[str]:
        return list(self.planned)

    @property
    def servers(self) -> list[str]:
        return [f"trunk-{index}" for index in range(self.trunk_servers + self.added_servers)]

    @property
    def members(self) -> list[str]:
        return list(MEMBERS)

    @property
    def nodes(self) -> list[str]:
        return [*self.members, *self.servers, *self.hospitals]

    @property
    def zone_by_node(self) -> dict[str, str]:
        """The zones of `run`. Servers lie in consecutive blocks, and ledger-K lies in zone-K."""
        if not self.zones:
            return {}
        zones, first = self.zones, self.trunk_servers
        dealt = (n * zones // first if n < first else n % zones for n in range(len(self.servers)))
        numbers = dict(zip(self.servers, dealt, strict=True))
        numbers |= {member: number for number, member in enumerate(MEMBERS)}
        return {node: f"zone-{number}" for node, number in numbers.items()}

    @property
    def total_steps(self) -> int:
        """As the run began. Learning rates follow from it, so a later hospital leaves it alone."""
        batches = [math.ceil(count / self.batch_size) for count in self.founding.values()]
        return self.epochs * sum(batches)

    @property
    def usual_lease_s(self) -> float:
        """For whatever waits about as long as a step may take, but for no step in particular."""
        return self.lease_s or self.lengthened(USUAL_LEASE_S)

    @property
    def has_long_passes(self) -> bool:
        """Whether a step is mostly computing, and takes seconds or more."""
        return self.chosen.pass_s is not None

    def lengthened(self, wait_s: float) -> float:
        """Returns a wait that suits short passes, made as much longer as this job's passes are."""
        return wait_s * max(1, (self.chosen.pass_s or 0) / USUAL_LEASE_S)

    @property
    def timing_of_nodes(self) -> Timing:
        """`[timing]`, but that by default a hospital may lag for longer if passes are long."""
        if self.timing.reclaim_s != Timing().reclaim_s:
            return self.timing
        reclaim_s = min(USUAL_LEASE_S, self.lengthened(self.timing.reclaim_s))
        return replace(self.timing, reclaim_s=reclaim_s)

    @property
    def open_steps(self) -> int:
        """How many steps all the hospitals together keep in flight."""
        return sum(map(self.in_flight_of, self.hospitals))

    def in_flight_of(self, hospital: str) -> int:
        """Returns how many steps a hospital keeps open, if its memory allows.

        A number that was chosen is the largest hospital's. The others need fewer to finish with it.
        """
        if self.chosen.in_flight != self.in_flight:
            return self.in_flight
        share = self.studies_of(hospital) / max(self.founding.values())
        return min(self.in_flight, max(USUAL_IN_FLIGHT, math.ceil(share * self.in_flight)))

    @property
    def round_steps(self) -> int:
        return training.round_steps(self.training, self.total_steps, self.trunk_servers)

    @property
    def staleness_steps(self) -> int:
        return training.staleness_steps(self.training, self.round_steps)

    def grown(self, hospitals: Mapping[str, int] | Iterable[int], added_servers: int = 0) -> "Job":
        """The job with the hospitals and servers that have joined since the run began.

        Those of `hospitals` that the job began with stay as they are.
        """
        given = by_name(hospitals, len(self.studies))
        admitted = {name: count for name, count in given.items() if name not in self.founding}
        return replace(self, admitted=admitted, added_servers=added_servers, counted={})

    def with_versions(self, of_run: Versions | None) -> "Job":
        """Returns the job as a run's folder records it. Give None for a run that is yet to begin.

        A new run takes the newest versions, even if its job file was copied from an old run.
        """
        return replace(self, versions=of_run or NEWEST, folder_format=FOLDER_FORMAT)

    def with_chosen(self, chosen: Chosen) -> "Job":
        """Returns the job with these settings, and with the record that they were chosen."""
        threads = chosen.threads_a_pass or self.numerics.threads_a_pass
        round_steps = chosen.round_steps or self.training.round_steps
        return replace(
            self,
            in_flight=chosen.in_flight or self.in_flight,
            trunk_memory_mib=chosen.trunk_memory_mib or self.trunk_memory_mib,
            numerics=replace(self.numerics, threads_a_pass=threads),
            training=replace(self.training, round_steps=round_steps),
            chosen=chosen,
        )

    def without(self, keys: set[str]) -> "Job":
        """Returns the job with the usual values for these fields of `Chosen`."""
        usual = Chosen(
            in_flight=USUAL_IN_FLIGHT, threads_a_pass=1, trunk_memory_mib=USUAL_MEMORY_MIB
        )
        round_steps = None if "round_steps" in keys else self.training.round_steps
        job = replace(self, training=replace(self.training, round_steps=round_steps))
        return replace(job.with_chosen(only(keys, usual)), chosen=Chosen())

    def planned_before(self, hospital: str) -> int:
        """The studies of the hospitals before it, after which its share of `data.npz` begins."""
        return sum(map(self.planned_of, self.hospitals[: self.hospitals.index(hospital)]))

    def counting(self, counted: Mapping[str, int]) -> "Job":
        """With these hospitals' own numbers of studies. `total_steps` stays as it was planned."""
        return replace(self, counted={**self.counted, **counted})

    def targets(self, target: str) -> list[str]:
        """The nodes that an event or a pace may mean. A role means only the one that has it."""
        if target == EVERY_HOSPITAL:
            return self.hospitals
        if target == "coordinator" and self.is_a_role(target):
            return self.servers
        if self.is_a_zone(target):
            return [node for node, zone in self.zone_by_node.items() if zone == target]
        return self.members if target == "leader" else fnmatch.filter(self.nodes, target)

    def limits_of(self, hospital: str) -> Limits | None:
        matching = [each for each in self.limits if hospital in self.targets(each.target)]
        return matching[-1].own if matching else None

    def is_a_role(self, target: str) -> bool:
        """Says whether the target is whichever node has that role when the event fires."""
        return target in ("leader", "coordinator") and target not in self.planned

    def is_a_zone(self, target: str) -> bool:
        """Says whether the target is a zone. A hospital with such a name goes first."""
        return target in self.zone_by_node.values() and target not in self.planned

    def studies_of(self, hospital: str) -> int:
        return self.counted.get(hospital) or self.planned_of(hospital)

    def planned_of(self, hospital: str) -> int:
        return self.planned[hospital]

    def batches_of(self, hospital: str) -> int:
        """How many batches make one epoch at `hospital`."""
        return math.ceil(self.studies_of(hospital) / self.batch_size)

    def steps_of(self, hospital: str) -> int:
        return self.epochs * self.batches_of(hospital)

    def batch_studies(self, hospital: str, batch: int) -> int:
        """The size of a batch. Batches are numbered on from one epoch into the next."""
        return studies_in(batch, self.studies_of(hospital), self.batch_size)

    @property
    def has_known_bottom(self) -> bool:
        """Whether the servers know the weights from which the bottoms start."""
        return self.has_common_bottom or self.network.weights is not None

    @property
    def has_common_bottom(self) -> bool:
        """Whether every bottom starts from the seed, and none from a hospital's secret."""
        return self.privacy.common_start or self.network.one_model

    def identity(self) -> str:
        """All that decides what is learned, as JSON. The rest may change when a run resumes."""
        named = replace(
            self,
            data=replace(self.data, npz=self.data.npz and Path(self.data.npz).name),
            network=replace(self.network, path=None, files={}),  # which the code's digest covers
            start=self.start and replace(self.start, run=Path(self.start.run).name),
        )
        defaults = _deciding_keys(Job(studies=(1,), versions=FIRST))
        spelt = {"studies": _briefly(listed_if_numbered(self.founding))} | {
            key: _briefly(value)
            for key, value in _deciding_keys(named).items()
            if value is not None and (key in _ALWAYS_NAMED or value != defaults.get(key))
        }
        return msgspec.json.encode(spelt).decode()

    def followed(self, folder: Path, path: str) -> str:
        """Where a path has gone, if it was moved or copied with the run that is now in `folder`."""
        if self.written_in is None:
            return path
        moved = os.path.normpath(folder.resolve() / os.path.relpath(path, self.written_in))
        first = self.hospitals[0]
        there = (p for p in (moved, path) if Path(p.replace("{hospital}", first)).exists())
        return next(there, path)


def require_same_outputs(job: Job, earlier: Job, job_file: Path) -> None:
    """Refuses to start from a head whose weights meant something else, though they may fit.

    Its outputs are told apart by their places alone, and so are a variable's categories.
    """
    now_given, then_given = (
        {name: set(values) for name, values in (each.network.variables or {}).items()}
        for each in (job, earlier)
    )
    if now_given != then_given:
        raise BadInputError(
            f"{job_file}: `network.variables` differs from that of `start.run`, whose weights fit "
            "only its own names, ranges and categories. Set the key as it was in that run."
        )
    if not now_given and (job.network.views == 1) != (earlier.network.views == 1):
        raise BadInputError(
            f"{job_file}: `network.views` is {earlier.network.views} in `start.run`, and a model "
            "for one view has other layers than one for several. Set the key as it was in that run."
        )
    then, now = ([*map(plain, each.data.findings)] for each in (earlier, job))
    if any(name in then and then.index(name) != place for place, name in enumerate(now)):
        raise BadInputError(
            f"{job_file}: `data.findings` has another order than in `start.run`, so a finding "
            "would start from another's weights. Use that order: "
            f"{', '.join(earlier.data.findings)}."
        )
    pairs = zip(earlier.data.findings, job.data.findings, strict=False)
    if replaced := next((pair for pair in pairs if plain(pair[0]) != plain(pair[1])), None):
        raise BadInputError(
            f"{job_file}: `data.findings` has {replaced[1]} where `start.run` has {replaced[0]}, "
            "so the model would show the one's output under the other's name. Keep that run's "
            "names. To train other findings, export its weights and give them as `network.weights`."
        )


def difference(run: str, own: str) -> str:
    """Names the first key in which two jobs' identities differ, with both values."""
    try:
        theirs, ours = (msgspec.json.decode(each, type=dict[str, str]) for each in (run, own))
        key = next(key for key in theirs | ours if theirs.get(key) != ours.get(key))
    except (msgspec.DecodeError, StopIteration):
        return "it was written by another release"
    return f"`{key}` is {theirs.get(key, 'not set')} there, and {ours.get(key, 'not set')} here"


def _deciding_keys(job: Job) -> dict[str, object]:
    """Returns the values that decide what is learned, by names such as `training.momentum`."""
    values: dict[str, object] = {}
    for key in _DECIDING:
        given = msgspec.to_builtins(getattr(job, key))
        table = given if isinstance(given, dict) else {"": given}
        values |= {f"{key}.{name}".rstrip("."): value for name, value in table.items()}
    return values


def _briefly(value: object) -> str:
    """A long value is cut short, and told from others by its digest."""
    text = msgspec.json.encode(value, order="sorted").decode()
    return text if len(text) <= 80 else f"{text[:40]}… ({blake3(text.encode()).hexdigest(16)})"


def studies_in(batch: int, studies: int, batch_size: int) -> int:
    """The last batch of each epoch may be short."""
    in_epoch = batch % math.ceil(studies / batch_size)
    return min(batch_size, studies - in_epoch * batch_size)


def check_members(table: str, names: Iterable[str]) -> None:
    """Any three members may bootstrap a ledger, so with a fifth that could miss a commit."""
    for name in names:
        if name not in MEMBERS:
            raise ValueError(
                f"`{table}.{name}`: the ledger has exactly four members, {', '.join(MEMBERS)}. "
                "Remove this key. To move a member, point its host name at the new machine."
            )


def load_job(path: Path) -> Job:
    """Reads a job file. A path in it is relative to the file."""
    job = read_toml(path, Job)
    if job.admitted or job.added_servers or job.counted:
        raise BadInputError(
            f"{path}: `admitted`, `added_servers` and `counted` are not for a job file. "
            "Remove them, and use `splitledger admit` or `splitledger add-server` on the live run."
        )
    job, folder = job.grown(()), path.parent.absolute()
    if path.name == "job.toml" and (of_run := versions_of_run(folder)):
        job = job.with_versions(of_run)
        job = job.with_chosen(only(left_open(path), chosen_for_run(folder) or job.chosen))
    followed = functools.partial(job.followed, folder)
    if job.data.npz is not None:
        job = replace(job, data=replace(job.data, npz=followed(str(folder / job.data.npz))))
    if job.scans is not None:
        job = replace(job, scans=job.scans.within(folder).with_paths(followed))
    if job.network.one_model and job.scans and job.scans.folder:
        job = replace(job, data=replace(job.data, window=job.data.window or job.scans.window))
    if job.network.path is not None:
        job = replace(job, network=replace(job.network, path=str(folder / job.network.path)))
    if job.start is not None:
        job = replace(job, start=replace(job.start, run=str(folder / job.start.run)))
    return job


def _check_target(place: str, target: str | None, known: list[str]) -> None:
    if target not in known:
        problem = "is missing" if target is None else f"cannot be {target!r}"
        needs_zones = place.startswith("event") and str(target).startswith("zone-")
        fix = "Set or raise `zones`, or use" if needs_zones else "Use"
        raise ValueError(f"`{place}.target` {problem}. {fix} one of: {as_choices(known)}.")
