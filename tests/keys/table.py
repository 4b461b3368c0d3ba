"""Every key of a job file, with what it brings about and with each job in which it is refused.

A row gives a key, a value, and the other keys of its job. A new key needs a row here.
"""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tests.keys import effects as by

Keys = dict[str, object]


class Acts(NamedTuple):
    """Each of `seen` must differ between the job with the key, and the job that is `given`."""

    key: str
    value: object
    given: Keys
    seen: list[Callable[[Path], object]]
    columns: Keys | None = None  # of the table of labels, as `write_table` takes them


class Refused(NamedTuple):
    """The job that is `given` is accepted. With the key it is refused, and the message says why."""

    key: str
    value: object
    given: Keys
    why: str


def options(**given: object) -> Keys:
    return {"network.options": given}


def rates(rate: float, *parts: str) -> Keys:
    return {f"training.{part}_learning_rate": rate for part in parts}


PARTS = ("bottom", "trunk", "head")
STAND_IN = {"studies": [8], "batch_size": 4, "data.held_out": 8}
CODE = {"network.build": "keyed:build", "network.path": "code"}
NPZ = CODE | {"studies": [40, 24], "batch_size": 8, "data.npz": "scans.npz"}
SYNTHETIC = CODE | STAND_IN
FOLDER = CODE | {"studies": [36], "data.findings": ["spot"], "scans.folder": "site"}
DATASET = FOLDER | {"scans.folder": None, "scans.dataset": "keyed:items", "scans.path": "code"}
MASKS = FOLDER | options(task="Segmentation") | {"data.findings": ["background", "spot"]}
NUMBERS = FOLDER | options(task="Regression")
WHOLE = NPZ | options(whole=True) | {"network.cut_after": ["0", "1"]}
ONE_MODEL = {"network.one_model": True}
OWN, FROZEN = NPZ | options(own=PARTS), NPZ | rates(0, *PARTS)
# The rates are so high that some later epoch is worse than an earlier one.
ERRATIC = NPZ | rates(0.3, *PARTS) | {"epochs": 12, "training.schedule": "constant"}
EARLIER = NPZ | {"trunk_servers": 1, "epochs": 8}
CLUSTER = {"studies": [640, 6400]}
LONG = {"studies": [3_000_000]}
LINK = STAND_IN | {"pace.target": "hospital-0", "pace.link_mbit_s": 1.0}
LIMITS = STAND_IN | {"limits.target": "hospital-0", "limits.hours": ["19:00-06:00"]}
FAULT = STAND_IN | {"event.at": 0.5, "event.action": "pause", "event.target": "trunk-0"}
SNAPSHOT = STAND_IN | {"event.at": 0.5, "event.action": "snapshot"}
RECORD = CLUSTER | {"versions.rules": 3, "versions.arithmetic": 3}

FOLDS = {"scans.folds": 2, "scans.fold": 0}
LEARNED, READ = [by.weights, by.baseline], [by.studies]
BRINGS, FREEZES = "brings its own optimiser", "a learning rate of 0 freezes"
BUILT_IN, NO_FOLDER = "the built-in network", "it is for `scans.folder`"
REPEATING = {"file": lambda n: f"{n % 30}.png", "patient": lambda n: f"P{n % 30}"}


def now_and_then(cell: object) -> Callable[[int], object]:
    return lambda number: cell if number % 5 == 0 else number % 2


def splits(every: int) -> Callable[[int], str]:
    return lambda number: {0: "val", 1: "test"}.get(number % every, "train")


def names(column: str, other: str) -> Keys:
    return {
        "spot": None,
        column: lambda n: other if n % 5 == 0 else "spot" * (n % 2) or "No Finding",
    }


ROWS = [
    Acts("studies", [24, 24], NPZ, LEARNED),
    Acts("seed", 1, NPZ, LEARNED),
    Acts("epochs", 2, NPZ, LEARNED),
    Acts("batch_size", 4, NPZ, LEARNED),
    Acts("in_flight", 1, NPZ, [by.weights]),
    Acts("lease_s", 0.1, LINK, [by.preparation]),
    Acts("trunk_servers", 2, STAND_IN, [by.node_files]),
    Acts("zones", 3, STAND_IN, [by.node_files]),
    Acts("trunk_memory_mib", 1, STAND_IN, [by.preparation]),
    Acts("retire_after_s", 3.0, {"studies": [64, 6400]}, [by.decisions]),
    # [start]
    Acts("start.run", "earlier", NPZ, [by.first_weights, by.baseline]),
    Acts("start.snapshot", 0, NPZ | {"start.run": "earlier"}, [by.first_weights, by.baseline]),
    # [network]
    Acts("network.build", "splitledger.learning.stand_in:build", SYNTHETIC, [by.weights]),
    Acts("network.path", "wider", NPZ, LEARNED),
    Refused("network.path", "code", STAND_IN, BUILT_IN),
    Acts("network.options", {"width": 4}, NPZ, LEARNED),
    Refused("network.options", {"width": 4}, STAND_IN, BUILT_IN),
    Acts("network.cut_after", ["0", "1.1"], WHOLE, [by.weights]),
    Refused("network.cut_after", ["0", "1"], STAND_IN, BUILT_IN),
    Refused("network.cut_after", ["0", "1"], NPZ, "for a whole model"),
    Acts("network.weights", "first.safetensors", WHOLE, LEARNED),
    Refused("network.weights", "first.safetensors", STAND_IN, BUILT_IN),
    Refused("network.weights", "first.safetensors", NPZ, "for a whole model"),
    Refused("network.files", {"first.safetensors": "0" * 32}, NPZ, "is not the job's"),
    Refused("network.files", {"first.safetensors": ""}, STAND_IN, BUILT_IN),
    Acts("network.views", 2, FOLDER, READ, {"study": "S{}".format}),
    Refused("network.views", 2, NPZ, "for your own scans"),
    Acts("network.variables", {"age": [0, 99]}, FOLDER, READ, {"age": str}),
    Refused("network.variables", {"age": [0, 99]}, NPZ, "for your own scans"),
    Refused("network.variables", {"age": [0, 99]}, FOLDER | ONE_MODEL, "must never go"),
    Acts("network.cut", "int8", NPZ, [by.weights]),
    Refused("network.cut", "sparse-int8", NPZ | {"batch_size": 3}, 'write `cut = "int8"`'),
    Acts("network.cut_kib", 8, STAND_IN, [by.weights]),
    Acts("network.one_model", True, NPZ, [by.weights]),
    Acts("network.outputs", "log-probabilities", NPZ, LEARNED),
    Refused("network.outputs", "probabilities", STAND_IN, BUILT_IN),
    # [data]
    Acts("data.findings", ["mark"], FOLDER, READ, {"mark": lambda n: n // 2 % 2}),
    Acts("data.npz", "two.npz", NPZ, LEARNED),
    Refused("data.npz", "scans.npz", FOLDER, "cannot be used with `findings`"),
    Acts("data.npz_findings", 2, NPZ | ONE_MODEL | {"data.npz": "two.npz"}, [by.weights]),
    Refused("data.npz_findings", 2, NPZ, "with `network.one_model`"),
    Refused("data.npz_findings", 2, SYNTHETIC | ONE_MODEL, "only for `data.npz`"),
    Acts("data.held_out", 12, SYNTHETIC, LEARNED),
    Refused("data.held_out", 12, NPZ, "the test split"),
    Refused("data.held_out", 12, FOLDER, "cannot be used with `findings`"),
    Acts("data.window", [0, 99], FOLDER | ONE_MODEL, READ),
    Refused("data.window", [0, 99], FOLDER, "needs `network.one_model`"),
    # [scans]
    Acts("scans.folder", "elsewhere", FOLDER, READ),
    Refused("scans", {"folder": "site"}, NPZ, "needs the job's `data.findings`"),
    Refused("scans.folder", "site", DATASET, "either `folder` or `dataset`"),
    Acts("scans.labels", "elsewhere/labels.csv", FOLDER, READ, {"spot": lambda n: n // 2 % 2}),
    Refused("scans.labels", "site/labels.csv", DATASET, NO_FOLDER),
    # tests/scans/test_pacs.py shows what these two bring about.
    Refused("scans.dicomweb", "https://pacs.invalid/dicom-web", DATASET, "no `dataset`"),
    Refused("scans.dicomweb_only", {"ViewPosition": "PA"}, FOLDER, "is for a PACS"),
    Acts("scans.dataset", "keyed:others", DATASET, READ),
    Acts(
        "scans.path", "apart", DATASET | {"scans.dataset": "listed:items", "scans.path": None}, READ
    ),
    Refused("scans.path", "code", FOLDER, "`scans.dataset`"),
    Acts("scans.held_out_share", 0.5, FOLDER, READ),
    Acts("scans.held_out_share", 0.5, DATASET, READ),
    Acts("scans.split", "ours", FOLDER, READ, {"split": splits(4), "ours": splits(5)}),
    Refused("scans.split", "ours", DATASET, "one for each split"),
    Acts("scans.test_share", 0.3, FOLDER, READ),
    Acts("scans.test_share", 0.3, DATASET, READ),
    Refused("scans.test_share", 0.95, FOLDER, "nothing to train"),
    Acts("scans.folds", 4, FOLDER | FOLDS, READ),
    Refused("scans.folds", 4, FOLDER, "both `folds` and `fold`"),
    Refused("scans.held_out_share", 0.5, FOLDER | FOLDS, "Remove `held_out_share`"),
    Acts("scans.fold", 1, FOLDER | FOLDS, READ),
    Acts("scans.fold", 1, DATASET | FOLDS, READ),
    Refused("scans.fold", 2, FOLDER | FOLDS, "counts from 0"),
    Acts("scans.oversample", {"spot": 2}, FOLDER, READ),
    Acts("scans.oversample", {"spot": [2, 1]}, DATASET, READ),
    Refused("scans.oversample", {"spot": 2}, NUMBERS, "not yes or no"),
    Acts(
        "scans.oversample", {"spot": "balanced"}, FOLDER, READ, {"spot": lambda n: int(n % 4 == 0)}
    ),
    Refused("scans.oversample", {"spot": 2, "spit": 2}, FOLDER, "spit"),
    Acts("scans.repeated_rows", "each", FOLDER | {"scans.repeated_rows": "once"}, READ, REPEATING),
    Refused("scans.repeated_rows", "each", DATASET, NO_FOLDER),
    Acts("scans.cache", "decoded", FOLDER, [by.files_written]),
    Acts("scans.file_column", "picture", FOLDER, READ, {"picture": lambda n: f"{39 - n}.png"}),
    Refused("scans.file_column", "picture", DATASET, NO_FOLDER),
    Acts("scans.findings_column", "said", FOLDER, READ, names("said", "spot")),
    Refused("scans.findings_column", "said", DATASET, NO_FOLDER),
    Refused("scans.findings_column", "said", MASKS, "from masks"),
    Acts("scans.other_findings", ["spots"], FOLDER, READ, names("findings", "spots")),
    Acts("scans.unread", ["ask Bergen"], FOLDER, READ, {"spot": now_and_then("ask Bergen")}),
    Acts("scans.other_columns", ["spot"], FOLDER, READ),
    Acts(
        "scans.measurements",
        ["spot"],
        NUMBERS | options(task="Regression", most=1e6),
        READ,
        {"spot": lambda n: 500_000 + n},
    ),
    Acts(
        "scans.mask_column",
        "other",
        MASKS,
        READ,
        {"spot": None, "mask": lambda _: "mask-0.png", "other": lambda _: "mask-1.png"},
    ),
    Refused("scans.mask_column", "other", FOLDER, "has no masks"),
    Refused("scans.mask_column", "other", DATASET, NO_FOLDER),
    Acts(
        "scans.study_column", "visit", FOLDER | {"network.views": 2}, READ, {"visit": "V{}".format}
    ),
    Refused("scans.study_column", "visit", FOLDER, "`network.views` is 1"),
    Refused("scans.study_column", "visit", DATASET | {"network.views": 2}, NO_FOLDER),
    Acts("scans.patient_column", "who", FOLDER, READ, {"who": lambda n: f"W{n // 2}"}),
    Acts("scans.one_study_per_patient", True, FOLDER, READ, {"patient": None}),
    Acts("scans.only", {"view": "PA"}, FOLDER, READ, {"view": lambda n: "PA" if n % 3 else "AP"}),
    Refused("scans.only", {"view": "PA"}, DATASET, "Let the `Dataset` choose"),
    Acts("scans.uncertain", "present", FOLDER, READ, {"spot": now_and_then(-1)}),
    Refused("scans.uncertain", "present", NUMBERS, "not yes or no"),
    Refused("scans.uncertain", "present", MASKS, "not yes or no"),
    Refused("scans.uncertain", {"spit": "present"}, DATASET, "names none of"),
    Acts("scans.blank", "absent", FOLDER, READ, {"spot": now_and_then("")}),
    Refused("scans.blank", "absent", NUMBERS, "not yes or no"),
    Refused("scans.blank", {"spit": "absent"}, FOLDER, "names none of"),
    Acts("scans.one_answer", ["spot"], FOLDER, READ, {"spot": lambda n: n % 2 or ""}),
    Acts("scans.skip_missing_files", True, FOLDER, READ, {"file": lambda n: f"{n + 1}.png"}),
    Refused("scans.skip_missing_files", True, DATASET, NO_FOLDER),
    Acts("scans.window", [0, 99], FOLDER, READ),
    Refused("scans.window", [0, 99], DATASET, NO_FOLDER),
    Acts("scans.allow_other_window", True, FOLDER | ONE_MODEL | {"data.window": [0, 99]}, READ),
    Refused("scans.allow_other_window", True, FOLDER, "`network.one_model`"),
    # [privacy]
    Acts("privacy.label_epsilon", 0.5, NPZ, LEARNED),
    Acts(
        "privacy.label_epsilon",
        0.5,
        FOLDER | {"scans.held_out_share": 0.5},
        [by.baseline],
        {"spot": now_and_then("")},
    ),
    Acts("privacy.scan_noise", 1.0, NPZ, LEARNED),
    Acts("privacy.common_start", True, NPZ, LEARNED),
    Refused("privacy.common_start", False, NPZ | ONE_MODEL, "the same public bottom"),
    # [training]
    Acts("training.round_steps", 4, NPZ, [by.weights]),
    Acts("training.round_steps", 4, LONG, [by.rounds_of_a_baseline]),
    Acts("training.staleness_steps", 1, NPZ, [by.weights]),
    Acts("training.look_ahead", False, NPZ, [by.weights]),
    Acts("training.look_ahead", False, OWN, [by.weights]),
    Acts("training.optimiser", "sgd", NPZ, LEARNED),
    Acts("training.optimiser", "sgd", NPZ | options(own=["bottom", "head"]), LEARNED),
    Refused("training.optimiser", "sgd", OWN, BRINGS),
    Refused("training.optimiser", "muon", OWN, BRINGS),
    Refused("training.optimiser", "sgd", FROZEN, FREEZES),
    Refused("training.optimiser", "sgd", NPZ | ONE_MODEL | options(own=["trunk", "head"]), BRINGS),
    Acts("training.momentum", 0.1, NPZ, LEARNED),
    Refused("training.momentum", 0.1, OWN, BRINGS),
    Refused(
        "training.momentum",
        0.1,
        NPZ | options(own=["head"], fixed=["trunk"]) | rates(0, "bottom"),
        FREEZES,
    ),
    *(
        row
        for part in PARTS
        for key in rates(0, part)
        for row in (
            Acts(key, 0.3, NPZ, LEARNED),
            Acts(key, 0.3, NPZ | options(own=sorted({*PARTS} - {part})), LEARNED),
            Acts(key, 0, OWN, LEARNED),
            Refused(key, 1e-9, NPZ | options(own=[part]), BRINGS),
            Refused(key, 0.3, NPZ | options(fixed=[part]), "no weight that is trained"),
        )
    ),
    Acts("training.trunk_learning_rate", 0.3, NPZ | ONE_MODEL, LEARNED),
    Acts("training.head_learning_rate", 0.3, NPZ | ONE_MODEL, LEARNED),
    Refused("training.head_learning_rate", 0.3, NPZ | ONE_MODEL | options(own=["head"]), BRINGS),
    Refused("training.bottom_learning_rate", 0.3, NPZ | ONE_MODEL, "freezes the bottom"),
    Acts("training.weight_decay", 1, NPZ | rates(0.3, "trunk"), LEARNED),
    Refused("training.weight_decay", 0.1, NPZ | options(own=["trunk"]), BRINGS),
    Refused("training.weight_decay", 0, NPZ | options(own=["trunk"]), BRINGS),
    Refused("training.weight_decay", 0.1, NPZ | rates(0, "trunk"), FREEZES),
    Refused("training.weight_decay", 0.1, NPZ | options(fixed=["trunk.1.weight"]), "matrices"),
    Acts("training.schedule", "constant", NPZ, LEARNED),
    Acts("training.schedule", "constant", OWN, LEARNED),
    Refused("training.schedule", "constant", NPZ | options(slows=True), "its own schedule"),
    Refused("training.schedule", "decay", NPZ | options(slows=True), "its own schedule"),
    Refused("training.schedule", "constant", FROZEN, FREEZES),
    Acts("training.keep_best", True, ERRATIC, [by.baseline, by.snapshots]),
    Refused("training.keep_best", False, NPZ | {"training.patience": 1}, "always keeps"),
    Acts(
        "training.patience", 1, ERRATIC | {"training.keep_best": True}, [by.baseline, by.snapshots]
    ),
    Acts("training.check_every_pass", True, CLUSTER, [by.repeats]),
    Refused("training.check_every_pass", True, CLUSTER | {"trunk_servers": 1}, "a second server"),
    # [numerics]
    Acts("numerics.trunk", "bfloat16", NPZ, [by.kernels]),
    Acts("numerics.threads_a_pass", 2, NPZ, [by.kernels]),
    # [timing]
    Acts("timing.silence_s", 3.0, LINK | {"pace.rtt_ms": 1200}, [by.preparation]),
    Acts("timing.failover_s", 5.0, CLUSTER, [by.decisions]),
    Acts("timing.reclaim_s", 3.0, CLUSTER, [by.waits]),
    Acts("timing.election_s", 1.2, CLUSTER, [by.waits]),
    # [disks]
    Acts("disks.mirror", True, STAND_IN, [by.node_files]),
    Acts("disks.history_mib", 900, LONG | {"disks.mirror": True}, [by.disk_plan]),
    Acts("disks.prune_unmirrored", True, LONG | {"disks.history_mib": 900}, [by.disk_plan]),
    # [[pace]], [[limits]] and [[event]]
    Acts("pace.target", "hospital-*", LINK | {"studies": [8, 8]}, [by.links]),
    Acts("pace.link_mbit_s", 100.0, LINK, [by.links]),
    Acts("pace.rtt_ms", 40, LINK, [by.links]),
    Refused(
        "pace",
        [{"target": "hospital-0", "rtt_ms": 9}, {"target": "hospital-*"}],
        STAND_IN,
        "takes its place",
    ),
    Acts("limits.target", "hospital-*", LIMITS | {"studies": [8, 8]}, [by.node_files]),
    Acts("limits.mbit_s", 20.0, LIMITS, [by.node_files]),
    Acts("limits.hours", ["Sat,Sun"], LIMITS, [by.node_files]),
    Acts("limits.time_zone", "Asia/Tokyo", LIMITS, [by.node_files]),
    Refused("limits", [{"target": "hospital-0"}, {"target": "hospital-*"}], STAND_IN, "its place"),
    Acts("event.at", 0.7, FAULT, [by.faults]),
    Acts("event.action", "isolate", FAULT, [by.faults]),
    Acts("event.target", "trunk-1", FAULT, [by.faults]),
    Acts("event.for_s", 3, FAULT, [by.faults]),
    Refused("event.target", "trunk-1", SNAPSHOT, "has no target"),
    Refused("event.for_s", 3, SNAPSHOT, "no duration"),
    # What splitledger records in its own copy of a job.
    Refused("admitted", {"zurich": 8}, STAND_IN, "not for a job file"),
    Refused("added_servers", 1, STAND_IN, "not for a job file"),
    Refused("counted", {"hospital-0": 8}, STAND_IN, "not for a job file"),
    Acts("written_in", "/moved", NPZ | {"data.npz": "/moved/scans.npz"}, [by.weights]),
    Acts("folder_format", 5, NPZ, [by.weights]),
    Acts("versions.arithmetic", 1, NPZ | RECORD | {"studies": [40, 24]}, [by.weights]),
    Acts("versions.rules", 2, RECORD | LONG | {"disks.mirror": True}, [by.disk_plan]),
    Acts("chosen.in_flight", 16, {"studies": [6400, 640], "in_flight": 16}, [by.sizing]),
    Acts("chosen.round_steps", 4, LONG | {"training.round_steps": 4}, [by.rounds_of_a_baseline]),
    Acts("chosen.threads_a_pass", 2, NPZ | {"numerics.threads_a_pass": 2}, [by.sizing]),
    Acts("chosen.trunk_memory_mib", 1, STAND_IN | {"trunk_memory_mib": 1}, [by.preparation]),
    Acts("chosen.pass_s", 60, CLUSTER, [by.waits]),
]
