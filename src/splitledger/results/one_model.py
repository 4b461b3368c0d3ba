"""The one model of a run with `network.one_model`: the public bottom, and a snapshot's trunk.

The bottom follows from the job, and the offsets are zero, so no hospital's weights are needed. But
only the hospitals know what scans they gave it. They tell the log, which release 0.3.0 did not.
"""

import contextlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from splitledger.audit.log import Log, read_facts
from splitledger.audit.snapshots import load_part
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig, role_of
from splitledger.data import medmnist
from splitledger.data.opening import findings_of
from splitledger.errors import FatalError
from splitledger.learning import untrained
from splitledger.learning.network.approval import require_code_in
from splitledger.learning.network.building import network_of
from splitledger.learning.network.one_model import TAUGHT
from splitledger.learning.tensors import decode_unaligned, encode
from splitledger.protocol.entries import TRUNK
from splitledger.protocol.models import Inputs
from splitledger.results.about import Reading
from splitledger.results.as_written import for_results
from splitledger.results.model import OwnModel, require_usable, warn_of_hidden_gaps
from splitledger.results.places import has_several_nodes, snapshot_at_servers
from splitledger.results.trunks import Chosen, choose_in


@dataclass(frozen=True)
class _OneModel(OwnModel):
    from_dataset: bool | None

    @property
    def reading(self) -> Reading:
        return replace(super().reading, from_dataset=self.from_dataset)


def operator_of_one_model(place: Path) -> NodeConfig | None:
    """Returns the operator, if this is a run's or an operator's folder with one model."""
    folder = RunFolder(place)
    has_operator = has_several_nodes(folder) and folder.node_file(OPERATOR).exists()
    node = folder.node(OPERATOR) if has_operator else folder.lone_node()
    is_operator = node and role_of(node.name) == "operator"
    return node if node and is_operator and node.own_job().network.one_model else None


def open_one_model(
    folder: RunFolder, operator: NodeConfig, number: int | None
) -> tuple[OwnModel, bytes, Chosen]:
    """Returns the model, the trunk's part, and the snapshot that `choose_in` has taken."""
    job = require_code_in(folder, operator.own_job())
    if has_several_nodes(folder):
        chosen = choose_in(log := read_facts(folder), number)
        part = load_part(folder, log, chosen.number, TRUNK)
        hospitals = chosen.snapshot.parts.keys() - {TRUNK} - chosen.snapshot.inputs.keys()
        at_hand = {name: _inputs_on_disk(folder, log, chosen.number, name) for name in hospitals}
    else:
        at_hand = {}
        with snapshot_at_servers(operator, number) as (servers, log, chosen):
            assert chosen.snapshot.trunk_blob is not None
            part = servers.fetch(chosen.snapshot.trunk_blob)
    assert log.state.terms, "a run with a snapshot has begun"
    require_usable(log.state.terms, job)  # which shows that this machine builds the same bottom
    origin = {"run": operator.run, "snapshot": chosen.number}
    known = {**at_hand, **chosen.snapshot.inputs}
    inputs = [known.get(name) for name in chosen.snapshot.parties - {TRUNK}]
    model = one_model(job, part, origin, inputs)
    warn_of_hidden_gaps(job, [f for f in model.findings if f not in model.untrained.findings])
    return model, part, chosen


def _inputs_on_disk(folder: RunFolder, log: Log, number: int, hospital: str) -> Inputs | None:
    with contextlib.suppress(FatalError):  # the one model outlasts a hospital's lost part
        state = load_part(folder, log, number, hospital)
        return untrained.inputs_of(state, folder.node(hospital).scans)
    return None


def _any_of(answers: list[bool | None]) -> bool | None:
    """None stands for an answer that is not known."""
    return any(answers) or (False if answers and None not in answers else None)


def one_model(
    job: Job,
    trunk_part: bytes,
    origin: Mapping[str, object],
    inputs: Sequence[Inputs | None] = (),  # of each hospital
) -> OwnModel:
    """Returns what must be joined to the trunk's part to make the one model."""
    if job.data.npz:  # which only the hospitals have
        findings = medmnist.findings(job.data.npz_findings)
    else:
        findings = findings_of(job, job.hospitals[0])
    job = for_results(job, len(findings))[0]
    network = network_of(job, len(findings))
    takes_grey = _any_of([each.takes_grey if each else None for each in inputs])
    record = untrained.of_one_model(decode_unaligned(trunk_part)[TAUGHT], network, takes_grey)
    public = encode(network.bottom.initial | network.head.initial | record)
    from_dataset = bool(job.data.findings) and _any_of(
        [each.from_dataset if each else None for each in inputs]
    )
    return _OneModel(job, b"", findings, network, public, origin, from_dataset)
