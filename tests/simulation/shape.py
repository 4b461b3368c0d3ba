"""What a seed makes of the job, the machines and the constants.

Production's constants suit a run of a hundred thousand steps. They are shrunk here, so that a run
of a few dozen also trims the ledger, remakes versions from checkpoints and turns pages.
"""

import contextlib
import dataclasses
import importlib
import random
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal
from unittest import mock

import msgspec

from splitledger.config.job import MEMBERS, Disks, Job
from splitledger.config.training import Training

Role = Literal["hospital", "trunk"]

_CONSTANTS: dict[tuple[str, ...], list[float]] = {
    ("trunk.log.reader.TRIM_ENTRIES",): [1, 1, 5, 1000],
    ("trunk.log.reader.TRIM_EVERY_S",): [0.2, 1.0, 5.0],
    ("trunk.coordination.commits.MOST_ENTRIES",): [2, 256],
    ("trunk.log.reader.MAX_UNWRITTEN",): [10, 5000],
    ("trunk.log.reader._PAGE_ENTRIES",): [3, 500],
    ("trunk.log.archive.CHECKPOINT_RECORDS",): [1, 10, 1000],
    ("trunk.aggregation.rounds.CHECKPOINT_ROUNDS", "protocol.rounds.CHECKPOINT_ROUNDS"): [
        1,
        3,
        16,
    ],
    ("trunk.aggregation.sums._MOST_BUFFERS",): [2, 10],  # for one or four terms at once
    ("protocol.homes.WORTH",): [0.0, 0.04],
    ("trunk.aggregation.sums._MEMORY_BYTES",): [1, 24 << 20],
    ("trunk.aggregation.versions.FAN_OUT",): [1, 4],
    ("trunk.aggregation.states._SMALL_STATES_KEPT",): [1, 4],
    ("trunk.membership.peers.ABSENT_S",): [3.0, 6.0],
    ("trunk.replicas.repair.SCRUB_S",): [5.0, 3600.0],
    ("trunk.log.feeds._NEWS_ITEMS",): [2, 64],
    ("hospital.store.CHECKPOINT_FACTS",): [1, 5, 32],
}


@dataclass(frozen=True)
class Shape:
    job: Job
    credits: int
    latency_s: float
    sync_s: float
    compute_s: float
    faults: int
    overflows: int  # fewer than would stop a hospital
    stalled: Role | None  # if set, one such node alone is struck, and gaps are measured
    constants: dict[str, float]
    hosts: tuple[str, ...] = ()  # of the servers, by number. Any other has one to itself.
    is_trial: bool = True
    zones: dict[str, str] = dataclasses.field(default_factory=dict)  # by host and by member
    is_zoned_later: bool = False  # the run begins with node files that name no zones
    mirrors: tuple[str, ...] = ()  # the hospitals that have one
    has_statistics: bool = False  # the trunk has running statistics
    settles: bool = True  # as the hospitals of a run with the first arithmetic do not
    has_groups: bool = False  # as if its gradients were large
    history_rounds: int = 0  # that fit the job's `history_mib`, since a trunk here is a few bytes
    torn_share: float = 0.0  # of the pieces

    @classmethod
    def draw(cls, chance: random.Random, stalled: Role | None, is_large: bool) -> "Shape":
        choice = chance.choice
        constants = {}
        for names, values in _CONSTANTS.items():
            constants |= dict.fromkeys(names, choice(values))
        if not stalled:  # a renewal keeps every hospital waiting, which is no stall's cost
            constants["ledger.member.process.LONGEST_RAFT_LOG"] = choice([300] + [100_000] * 3)
        length = choice([1] * 9 + [4])
        job = _stall_job(chance, stalled) if stalled else _job(chance, 400 * length)
        return cls(
            job=_enlarged(job, chance) if is_large else job,
            faults=chance.randint(2, 12) * (3 if is_large else length),
            credits=choice([1, 2, 8]),
            latency_s=0.002 if stalled else choice([0.001, 0.004, 0.012]),
            sync_s=0.002 if stalled else choice([0.001, 0.005, 0.02]),
            compute_s=0.005 if stalled else choice([0.002, 0.01, 0.03]),
            overflows=0 if stalled else choice([0, 0, 2]),
            stalled=stalled,
            constants=constants,
        )

    def crowded(self, chance: random.Random) -> "Shape":
        """With more servers than hosts. host-N also has ledger-N, if there is one."""
        if self.stalled:  # the run goes on without a host only if it has three
            each = chance.randint(2, 5)
            job = msgspec.structs.replace(self.job, trunk_servers=3 * each)
            hosts = [f"host-{number // each}" for number in range(3 * each)]
            return dataclasses.replace(self, job=job, hosts=tuple(hosts), is_trial=False)
        count, is_trial = chance.randint(3, 7), chance.random() < 0.3
        choices = [f"host-{number}" for number in range(chance.choice([2, 2, 3, 3, 4]))]
        hosts = chance.choices(choices, k=count + 3)
        if not is_trial and len(set(hosts[:count])) == 1:
            hosts[chance.randrange(count)] = "host-4"
        job = msgspec.structs.replace(self.job, trunk_servers=count)
        return dataclasses.replace(self, job=job, hosts=tuple(hosts), is_trial=is_trial)

    def outlasting_repairs(self, chance: random.Random) -> "Shape":
        """On few hosts, often with leases in which a lost disk can be repaired."""
        count, choice = chance.randint(2, 6), chance.choice
        hosts = [f"host-{number % choice([2, 2, 3, 4])}" for number in range(count + 3)]
        lease_s, round_steps = choice([4.0, 30.0, 30.0]), choice([1, 3, 8])
        job = msgspec.structs.replace(
            self.job,
            studies=tuple(
                chance.randint(200, 900) // self.job.epochs for _ in range(choice([1, 2]))
            ),
            trunk_servers=count,
            lease_s=lease_s,
            training=Training(round_steps=round_steps, staleness_steps=round_steps + 16),
        )
        return dataclasses.replace(self, job=job, hosts=tuple(hosts), is_trial=False)

    def outlasting_stragglers(self) -> "Shape":
        """With servers enough to compare and to split, and steps enough to find one slow."""
        job = self.job
        servers = job.trunk_servers + (0 if self.hosts else 2)
        studies = (job.studies[0] + 1200 // job.epochs, *job.studies[1:])
        studies = (2400,) * len(studies) if self.stalled else studies
        job = msgspec.structs.replace(job, trunk_servers=servers, studies=studies)
        return dataclasses.replace(self, job=job)

    def on_two_pairs(self) -> "Shape":
        """With two servers on each of two hosts, a round for each step, and steps to spare."""
        job = msgspec.structs.replace(
            self.job,
            studies=(900 // self.job.epochs,),
            trunk_servers=4,
            training=Training(round_steps=1, staleness_steps=17),
        )
        return dataclasses.replace(self, job=job, hosts=("host-0", "host-1") * 4)

    def in_zones(self, chance: random.Random, may_be_late: bool) -> "Shape":
        """With hosts in two to four zones, in blocks, and at most two members in any zone."""
        choice, count = chance.choice, chance.choice([2, 3, 3, 3, 4])
        sizes = [choice([1, 2, 2, 3]) for _ in range(count)]
        if self.stalled:  # the run goes on without a zone only if it has three, and three members
            count, sizes = 3, [chance.randint(2, 4)] * 3
        dealt = [number for number, size in enumerate(sizes) for _ in range(size)]
        servers = len(dealt)
        dealt += chance.choices(range(count), k=3)  # for servers that are added
        hosts = [f"rack-{number}-{choice([0, 1, 1, 2, 3])}" for number in dealt]
        zones = {host: f"zone-{number}" for host, number in zip(hosts, dealt, strict=True)}
        places = choice([[0, 1, 2, 3], [0, 1, 2, 3], [0, 0, 1, 2], [0, 0, 1, 1], [1, 1, 2, 0]])
        places = [0, 1, 2, 3] if self.stalled else places
        zones |= {member: f"zone-{at}" for member, at in zip(MEMBERS, places, strict=True)}
        return dataclasses.replace(
            self,
            job=msgspec.structs.replace(self.job, trunk_servers=servers),
            hosts=tuple(hosts),
            zones=zones,
            is_trial=False,
            is_zoned_later=may_be_late and not self.stalled and chance.random() < 0.35,
        )

    def to_be_closed(self, chance: random.Random) -> "Shape":
        """With few faults before that, and with any of the features that a finished job keeps."""
        shape = self.outlasting_repairs(chance)
        shape = shape.keeping_its_best(chance) if chance.random() < 0.4 else shape
        shape = shape.mirrored(chance) if chance.random() < 0.8 else shape
        return dataclasses.replace(
            shape,
            faults=chance.choice([0, 0, 3]),
            has_statistics=chance.random() < 0.4,
            constants=shape.constants | {"trunk.replicas.repair.SCRUB_S": 5.0},
        )

    def mirrored(self, chance: random.Random) -> "Shape":
        """Most jobs bound their history. Most hospitals have a mirror, later ones too."""
        disks = Disks(history_mib=1, prune_unmirrored=chance.random() < 0.3)
        disks = chance.choice([disks] * 4 + [Disks()])
        share = chance.choice([1, 1, 0.6])
        constants = {"hospital.mirror.MIRROR_EVERY_S": chance.choice([0.05, 0.3, 1.0])}
        constants["trunk.aggregation.pruning.LOOK_S"] = chance.choice([0.05, 0.5])
        return dataclasses.replace(
            self,
            job=msgspec.structs.replace(self.job, disks=disks),
            mirrors=tuple(f"hospital-{n}" for n in range(48) if chance.random() < share),
            history_rounds=chance.choice([0, 4, 12]),
            constants=self.constants | constants,
        )

    def pruning_early(self) -> "Shape":
        """Every hospital has a mirror, and the first has many steps left when pruning begins."""
        job, replace = self.job, msgspec.structs.replace
        studies = (1600 // job.epochs, *job.studies[1:])
        disks = replace(job.disks, history_mib=1)
        soon = {"hospital.mirror.MIRROR_EVERY_S": 0.05, "trunk.aggregation.pruning.LOOK_S": 0.05}
        soon |= {name: 1 for name in self.constants if name.endswith("CHECKPOINT_ROUNDS")}
        return dataclasses.replace(
            self,
            job=replace(job, studies=studies, disks=disks),
            mirrors=tuple(f"hospital-{n}" for n in range(48)),
            history_rounds=0,
            constants=self.constants | soon,
        )

    def keeping_its_best(self, chance: random.Random) -> "Shape":
        """With the same steps in more epochs. Scores are luck, so patience may soon be spent."""
        job, epochs = self.job, chance.randint(3, 12)
        training = msgspec.structs.replace(
            job.training, keep_best=True, patience=chance.choice([None, 1, 1, 2])
        )
        studies = tuple(max(1, count * job.epochs // epochs) for count in job.studies)
        job = msgspec.structs.replace(job, studies=studies, epochs=epochs, training=training)
        return dataclasses.replace(self, job=job)

    def trimming_closely(self, chance: random.Random) -> "Shape":
        """If it has hosts, there are two, and each can spare a server."""
        close = {"trunk.log.reader.TRIM_ENTRIES": 1, "trunk.log.reader.TRIM_EVERY_S": 0.2}
        shape = dataclasses.replace(self, constants=self.constants | close)
        if not self.hosts:
            return shape
        job = msgspec.structs.replace(self.job, trunk_servers=chance.randint(4, 6))
        return dataclasses.replace(shape, job=job, hosts=("host-0", "host-1") * 4)

    def bounding_the_ledger(self, chance: random.Random) -> "Shape":
        """A server that is away for a moment is then too far behind to be waited for."""
        bounds = {
            "trunk.log.reader.TRIM_ENTRIES": 1,
            "trunk.log.reader.TRIM_EVERY_S": 0.2,
            "trunk.log.reader.KEPT_FOR_A_THIRD": chance.choice([2, 10]),
            "trunk.membership.stranding.MOST_UNARCHIVED": chance.choice([30, 100]),
        }
        return dataclasses.replace(self, constants=self.constants | bounds)

    def in_pieces(self, chance: random.Random) -> "Shape":
        """A batch travels on 2, 3 or 16 lanes, which are often torn, worn out or closed."""
        lanes = {
            "protocol.pieces.BLOCK_BYTES": 16,
            "protocol.pieces.LANE_BYTES": chance.choice([64, 640, 1024]),
            "hospital.boundary._LEAST_PART_BYTES": 1,
            "hospital.lanes.POOL_IDLE_S": chance.choice([0.05, 0.5, 20.0]),
        }
        job = msgspec.structs.replace(self.job, trunk_memory_mib=chance.choice([3, 4, 64]))
        torn_share = chance.choice([0.0, 0.001])
        constants = self.constants | lanes
        return dataclasses.replace(self, job=job, constants=constants, torn_share=torn_share)

    def grouped(self, chance: random.Random) -> "Shape":
        """With room for groups, which grow for 20 to 300 ms, and whose weights may well differ."""
        job, choice, replace = self.job, chance.choice, msgspec.structs.replace
        round_steps = max(job.round_steps, choice([2, 3, 6]))
        staleness_steps = round_steps - 1 + choice([0, 4, 16, 40])
        training = replace(job.training, round_steps=round_steps, staleness_steps=staleness_steps)
        # Steps that take turns between servers go alone, so groups need several hospitals.
        more = [max(job.studies)] * choice([0, 2, 4]) * (len(job.studies) < 5)
        constants = {
            "protocol.groups.SMALL_BYTES": 0,
            "protocol.groups._STALENESS_SHARE": 100,
            "trunk.passes.groups.GROWING_BYTES_S": choice([40, 120, 600]),
            "trunk.passes.groups.SHUNNED_S": choice([0.1, 1.0, 30.0]),
        }
        return dataclasses.replace(
            self,
            job=replace(job, studies=(*job.studies, *more), training=training, trunk_memory_mib=64),
            credits=choice([1, 2, self.credits]),
            has_groups=True,
            constants=self.constants | constants,
        )

    def checked(self, chance: random.Random, every_pass: bool) -> "Shape":
        """With a sample of one step in a few, or with every pass checked, in little memory."""
        job, replace = self.job, msgspec.structs.replace
        job = replace(
            job,
            trunk_servers=max(2, job.trunk_servers),
            trunk_memory_mib=max(2, job.trunk_memory_mib),
            training=replace(job.training, check_every_pass=every_pass),
        )
        sample = {"trunk.passes.repeats.SAMPLE_STEPS": chance.choice([1, 3, 8])}
        return dataclasses.replace(self, job=job, constants=self.constants | sample)

    def host_of(self, server: str) -> str:
        number = int(server.partition("-")[2])
        return self.hosts[number] if number < len(self.hosts) else server

    @contextlib.contextmanager
    def constants_set(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            fitting = "splitledger.trunk.aggregation.pruning.rounds_within"
            stack.enter_context(mock.patch(fitting, lambda *_: self.history_rounds))
            for path, value in self.constants.items():
                place, _, name = path.rpartition(".")
                module = importlib.import_module(f"splitledger.{place}")
                stack.callback(setattr, module, name, getattr(module, name))
                setattr(module, name, value)
            yield


def _job(chance: random.Random, most_studies: int) -> Job:
    choice = chance.choice
    epochs, round_steps = choice([1, 1, 2, 3]), choice([1, 1, 2, 3, 5])
    return Job(
        studies=tuple(
            chance.randint(1, most_studies // epochs) for _ in range(chance.randint(1, 4))
        ),
        epochs=epochs,
        in_flight=chance.randint(1, 4),
        lease_s=choice([0.7, 1.5, 4.0, 10.0]),
        trunk_servers=choice([1, 2, 2, 3, 3, 3, 4, 5, 6]),
        trunk_memory_mib=choice([1, 2, 4, 64]),
        retire_after_s=choice([6.0, 86_400.0, None]),
        training=Training(
            round_steps=round_steps, staleness_steps=round_steps - 1 + choice([0, 2, 16])
        ),
    )


def _enlarged(job: Job, chance: random.Random) -> Job:
    """As many nodes as the main job has."""
    studies = tuple(chance.randint(1, 400 // job.epochs) for _ in range(40))
    return msgspec.structs.replace(job, studies=studies, trunk_servers=16)


def _stall_job(chance: random.Random, stalled: Role) -> Job:
    return Job(
        studies=(640,) * chance.randint(2, 3),
        lease_s=10.0,
        in_flight=chance.randint(1, 4),
        trunk_servers=chance.randint(1, 3) if stalled == "hospital" else chance.randint(3, 5),
        trunk_memory_mib=chance.choice([1, 2, 4, 64]),
        training=Training(round_steps=chance.choice([1, 4])),
    )
