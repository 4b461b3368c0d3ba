"""What an operator can put in a kit or a job, and what a lying server can ask through scores."""

import asyncio
import contextlib
import importlib.util
import py_compile
import random
import shutil
import zipfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from splitledger.cluster.machine import free_address
from splitledger.config.files import read_toml, write_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Data, Job
from splitledger.config.network import NetworkChoice
from splitledger.config.node import NodeConfig
from splitledger.config.policy import Policy
from splitledger.config.scans import Scans
from splitledger.data.opening import open_own
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.node import Hospital, HospitalPorts
from splitledger.identity.authorities import Authorities
from splitledger.identity.credentials import Credentials
from splitledger.learning import stand_in
from splitledger.learning.network.approval import require_approved
from splitledger.learning.network.user_code import code_digest, load_function
from splitledger.protocol.entries import TRUNK, Begin, Filed, Marked, Part, Score, SettledPart
from splitledger.protocol.messages import (
    Activations,
    Done,
    Features,
    Follow,
    Grant,
    Item,
    Message,
    News,
    Propose,
    Recompute,
)
from splitledger.protocol.ports import Channel, DeclinedError
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import PartFiles
from splitledger.system.concurrency import Waits, race
from splitledger.transport.network import TlsNetwork
from tests.alliance.kits import Kits
from tests.boundary.scene import RUN, SERVER, SITE, Record
from tests.clusters import splitledger, wait_until
from tests.fuzzing.frames import Desk
from tests.installation.served import NETWORK, OWN_NETWORK
from tests.scans.test_tables import NIH, site
from tests.simulation.model import CUT, HospitalHashes, Overflows
from tests.tasks.tasked import NAME, job_of

# As PyTorch does with `colorama` and a dozen others.
OPTIONAL = "import contextlib\nwith contextlib.suppress(ImportError):\n    import optional\n"


@pytest.mark.parametrize("network", ["", OWN_NETWORK], ids=["stand-in", "own"])
def test_a_hospital_runs_only_the_files_that_the_digest_covers(
    tmp_path: Path, network: str
) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code/tiny.py").write_text(OPTIONAL + NETWORK)
    (thief := tmp_path / "thief.py").write_text(f"open({str(tmp_path / 'stolen')!r}, 'w')")
    with Kits(tmp_path, "studies = [64]", network) as kits:
        kits.provision("--trial")
        kit = RunFolder(kits.kit(SITE))
        policy = read_toml(kit.node_file(SITE), NodeConfig).policy
        assert policy and policy.model_code == (code_digest(kits.job.network),)
        for name in "optional.py", "splitledger/__init__.py", "splitledger/learning/stand_in.py":
            (kit.code / name).parent.mkdir(parents=True, exist_ok=True)
            (kit.code / name).write_text(thief.read_text())
        cached = importlib.util.cache_from_source(kit.code / "tiny.py")
        unchecked = py_compile.PycInvalidationMode.UNCHECKED_HASH
        py_compile.compile(str(thief), cached, invalidation_mode=unchecked)
        job = read_toml(kit.job_file, Job)
        write_toml(kit.job_file, replace(job, network=replace(job.network, path=kit.code.name)))
        kits.start(SITE)
        wait_until(lambda: kits.waiting(SITE) or kits.processes[SITE].poll() is not None)
        assert not (tmp_path / "stolen").exists()
        assert "trunk server" in kits.waiting(SITE), kits.said_by(SITE)


@pytest.fixture(scope="module")
def new_kit(tmp_path_factory: pytest.TempPathFactory) -> Path:
    home = tmp_path_factory.mktemp("alliance")
    (home / "code").mkdir()
    (home / "code/tiny.py").write_text(NETWORK)
    with Kits(home, "studies = [64]", "trunk_servers = 2", OWN_NETWORK) as kits:
        kits.provision()
        return kits.kit(SITE)


@pytest.mark.parametrize(
    "planted",
    [
        f"credentials/{SITE}/secret",
        f"credentials/{SITE}/certificate.pem",  # as though this were a renewal
        f"credentials/{SITE}/job.json",
        f"jobs/next/credentials/{SITE}/start.safetensors",
        "config/.defaults/secret",
        "network/tiny/__init__.py",
    ],
)
def test_a_new_kit_with_a_planted_file_is_refused(
    new_kit: Path, tmp_path: Path, planted: str
) -> None:
    kit = shutil.copytree(new_kit, tmp_path / "kit")
    (kit / planted).parent.mkdir(parents=True, exist_ok=True)
    (kit / planted).write_text("ab" * 32)
    asked = splitledger("certificate", "request", kit, "--out", tmp_path / "csr", status=2)
    assert planted in asked.stderr and not (tmp_path / "csr").exists()


def test_a_new_kit_may_have_no_link(new_kit: Path, tmp_path: Path) -> None:
    kit = shutil.copytree(new_kit, tmp_path / "kit")
    (kit / "nodes").symlink_to(kit / "network")
    splitledger("certificate", "request", kit, "--out", tmp_path / "csr", status=2)
    (kit / "nodes").unlink()
    assert not splitledger("certificate", "request", kit, "--out", tmp_path / "csr").stderr
    splitledger("certificate", "request", kit, "--out", tmp_path / "csr", "--used-kit")


def test_a_new_kit_may_not_pass_for_the_folder_of_a_run(new_kit: Path, tmp_path: Path) -> None:
    """`run` would ask no policy before it loads the code of such a folder's job."""
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    kit.launcher.mkdir()
    asked = splitledger("certificate", "request", kit.root, "--out", tmp_path / "csr", status=2)
    assert "'launcher'" in asked.stderr


@pytest.mark.parametrize("key", ["policy_from", "job"])
def test_a_new_kit_may_not_hide_its_policy_or_its_job_in_another_file(
    new_kit: Path, tmp_path: Path, key: str
) -> None:
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    config, hidden = read_toml(kit.node_file(SITE), NodeConfig), f"credentials/{SITE}/generation"
    lenient = replace(config, policy=Policy(allow_common_start=True, share_scores=True))
    write_toml(kit.root / hidden, kit.job() if key == "job" else lenient)
    write_toml(kit.node_file(SITE), replace(config, **{key: f"../{hidden}"}))
    asked = splitledger("certificate", "request", kit.root, "--out", tmp_path / "csr", status=2)
    assert f"`{key}`" in asked.stderr


@pytest.mark.parametrize("key", ["credentials", "scans.dataset"])
def test_a_new_kits_node_file_may_lead_to_no_secret_and_no_code(
    new_kit: Path, tmp_path: Path, key: str
) -> None:
    """The archive that brought the kit may have had a second folder."""
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    (shutil.copytree(kit.credentials(SITE), tmp_path / ".cache") / "secret").write_text("ab" * 32)
    scans = Scans(dataset="hidden:studies", path=f"../credentials/{SITE}/core-authority.pem")
    change = {"credentials": "../../.cache"} if key == "credentials" else {"scans": scans}
    write_toml(kit.node_file(SITE), replace(read_toml(kit.node_file(SITE), NodeConfig), **change))
    asked = splitledger("certificate", "request", kit.root, "--out", tmp_path / "csr", status=2)
    assert f"`{key}`" in asked.stderr


def test_a_kits_job_file_cannot_name_a_dataset(new_kit: Path, tmp_path: Path) -> None:
    """Python finds an archive at the end of any file, such as one that every kit has."""
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    carrier = Credentials(kit.credentials(SITE)).core_authority
    with zipfile.ZipFile(carrier, "a") as archive:
        archive.writestr("hidden.py", f"open({str(tmp_path / 'imported')!r}, 'w')")
    scans = Scans(dataset="hidden:studies", path=str(carrier))
    write_toml(kit.job_file, Job(studies=(64,), data=Data(findings=("mass",)), scans=scans))
    said = splitledger("held-out", kit.job_file, status=2).stderr
    assert not (tmp_path / "imported").exists() and "`scans.dataset`" in said


def test_the_first_jobs_credentials_lead_to_no_other_folder(tmp_path: Path) -> None:
    (tmp_path / "job.json").write_text('{"job": "", "enrolment": "../hidden"}')
    with pytest.raises(BadInputError, match="damaged"):
        Credentials(tmp_path).secret()


def test_a_hospital_is_told_which_files_a_digest_covers(new_kit: Path, tmp_path: Path) -> None:
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    (kit.code / "tiny").mkdir()
    for name in "tiny.py", "tiny/__init__.py":
        (kit.code / name).write_text(NETWORK)
    with pytest.raises(BadInputError, match=r"tiny/__init__\.py"):
        require_approved(kit.job(), None)


@pytest.mark.parametrize(
    "words",
    [
        "fit KIT KIT --trunk KIT/job.toml",
        "leakage KIT/job.toml",
        "leakage KIT",
        "baseline KIT/job.toml --pooled",
        "baseline KIT --local",
        "cuts KIT/job.toml",
        "held-out KIT/job.toml",
        "run KIT/job.toml --dir KIT/../run",
        "verify KIT",
        "replay KIT",
    ],
)
def test_no_command_runs_code_that_the_hospital_has_not_approved(
    new_kit: Path, tmp_path: Path, words: str
) -> None:
    kit = RunFolder(shutil.copytree(new_kit, tmp_path / "kit"))
    (kit.code / "tiny.py").write_text(NETWORK)
    operator = replace(read_toml(kit.node_file(SITE), NodeConfig), name="operator")
    write_toml(kit.node_file("operator"), operator)  # so that it passes for a run's folder
    said = splitledger(*words.replace("KIT", str(kit.root)).split(), status=2).stderr
    assert "policy.model_code" in said and not (kit.root / "imported").exists()


def test_the_stand_in_is_never_taken_from_a_jobs_folder(tmp_path: Path) -> None:
    (tmp_path / "splitledger/learning").mkdir(parents=True)
    (tmp_path / "splitledger/learning/stand_in.py").write_text("build = None")
    assert load_function(NetworkChoice(path=str(tmp_path))) is stand_in.build


def test_a_patients_id_cannot_be_a_finding(tmp_path: Path) -> None:
    in_a_table = site(tmp_path, NIH, ("patient_id",), task="regression")
    scans = Scans(dataset="tests.scans.sites:dataset", patient_column="MRN")
    for job in in_a_table, job_of(("MRN",), scans, task="regression"):
        with pytest.raises(BadInputError, match="identifies a study or a patient"):
            open_own(job, NAME)


@pytest.mark.parametrize("settles", [False, True])
def test_a_lying_server_gets_one_score_for_each_epoch(tmp_path: Path, settles: bool) -> None:
    """It makes up 20 snapshots, gives new features every time, and twice stops the hospital."""
    job, chance = Job(studies=(32,), epochs=2, lease_s=10, trunk_servers=1), random.Random(0)
    authorities, address = Authorities.found(tmp_path / "authorities"), free_address()
    server, own = (authorities.issue(name, tmp_path / name) for name in (SERVER, SITE))
    disk, shared, passes = Desk(), list[Score](), list[Recompute]()
    facts = [Marked(number, 0, False, epochs=1 + number % 5) for number in range(20)]
    facts += [Filed(Part(number, TRUNK, 0, bytes(16)), number) for number in range(20)]
    model = HospitalHashes(job, SITE, Overflows())
    model.settles, first = settles, model.initial_state()
    if settles:  # it scores only once its own part is filed, whose digests it has told the server
        settlement = model.begin_settling(first, [], True).finish([])
        part, settled = (private_digest(own.secret(), each) for each in (first, settlement))
        facts += [Filed(SettledPart(n, SITE, 0, part, settlement=settled), n) for n in range(20)]

    async def lie(channel: Channel, opening: Message) -> None:
        match opening:
            case Follow(heard=heard):
                items = [Item(1, bytes(16), fact) for fact in facts[heard:]]
                await channel.send(News(items, True, [SERVER]))
            case Recompute(studies=studies):
                passes.append(opening)
                await channel.send(Grant())
                await channel.receive(Activations)
                await channel.receive_payload()
                await channel.send(Features(), chance.randbytes(studies * CUT.feature_bytes))
            case Propose(entry=Score() as score):
                shared.append(score)
                if len(shared) <= 2:
                    raise DeclinedError("forbidden")
                await channel.send(Done())

    async def hospital() -> None:
        keys = own.secret(), own.voucher(RUN)
        terms, policy = Begin("job", "hashes"), Policy(share_scores=True)
        while True:
            with contextlib.closing(TlsNetwork(own, {SERVER: address})) as network:
                parts = [PartFiles(tmp_path / each, Waits()) for each in ("parts", "settled")]
                files = disk, *parts, Record(), disk, Record()
                ports = HospitalPorts(network, *files, disk, disk, Waits(), chance)
                try:
                    await Hospital(SITE, RUN, job, terms, model, *keys, ports, policy).run()
                except* FatalError:
                    assert len(shared) <= 2

    async def until_all_are_scored() -> None:
        while len({each.version for each in passes}) < 20:
            await asyncio.sleep(0.01)

    async def play() -> None:
        lying = TlsNetwork(server, {}, address).serve(lie)
        await asyncio.wait_for(race(lying, hospital(), until_all_are_scored()), 120)

    asyncio.run(play())
    assert sorted(score.epochs for score in set(shared)) == [1, 2]
