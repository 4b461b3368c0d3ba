"""A real network on separate servers, before and after the loss of one, and the epoch that follows.

    python -m benchmarks.apart resnet50 kits DIR --hosts a b ... --cores 8 --memory-gib 32
    python -m benchmarks.ceilings passes DIR/job.toml         # on one server, while it is idle
    splitledger serve DIR/alliance/kits/NODE                  # for each node, on its machine
    python -m benchmarks.apart resnet50 measure DIR --alone 25.6 --lose "COMMAND"

`kits` puts a trunk server on each host, and the ledger on the first four. Run `measure` on the
machine of `--server`, whose log it reads. `--alone` is the rate that `ceilings` printed.
`--lose` is a shell command that ends another server. Both halves are timed for `--seconds`.
"""

import argparse
import asyncio
import json
import subprocess
import sys
from pathlib import Path

from msgspec.structs import replace

from benchmarks.networks import NETWORKS, Figures, Look, job_options, job_text, progress, watch
from splitledger.audit.log import decide, longest_copy
from splitledger.config.alliance import server_machine
from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.job import MEMBERS, load_job
from splitledger.learning import numerics
from splitledger.operations.sizing import sized
from splitledger.protocol.rounds import round_span

_SERVERS, _CORES = 16, 64  # for which the main job's epoch is projected


def make_kits(asked: argparse.Namespace) -> None:
    asked.servers = len(asked.hosts)
    hosts = {f"trunk-{n}": host for n, host in enumerate(asked.hosts)}
    hosts |= {member: asked.hosts[n % asked.servers] for n, member in enumerate(MEMBERS)}
    lines = ['job = "job.toml"', f"server_memory_gib = {asked.memory_gib}"]
    lines += [f"port = {asked.port}", f"ledger_port = {asked.port - 63}"]
    lines += [f"threads = {{ trunk = {asked.cores}, hospital = 4 }}", "[hosts]"]
    lines += [f'{name} = "{host}"' for name, host in hosts.items()]
    asked.dir.mkdir(parents=True)
    (asked.dir / "job.toml").write_text(job_text(asked))
    (asked.dir / "alliance.toml").write_text("\n".join(lines))
    provision = ["provision", "alliance.toml", "--dir", "alliance", "--trial"]
    subprocess.run([sys.executable, "-m", "splitledger", *provision], cwd=asked.dir, check=True)
    folder = RunFolder(asked.dir / "alliance")
    for name in folder.job().hospitals:  # without mirrors, the whole history would have to fit
        (folder.kit(name).root / "mirror").mkdir()
        node_file = folder.kit(name).node_file(name)
        node_file.write_text(f'mirror = "../mirror"\n{node_file.read_text()}')


def timed(asked: argparse.Namespace, folder: RunFolder, warm_rounds: int) -> Figures:
    """Times the rounds that follow the next `warm_rounds`."""

    def is_enough(looks: list[Look]) -> bool:
        steady = [look for look in looks if look.version >= looks[0].version + warm_rounds]
        return bool(steady) and steady[-1].time_s - steady[0].time_s >= asked.seconds

    config = folder.node(OPERATOR)
    config = replace(config, servers={asked.server: config.servers[asked.server]})
    looks = asyncio.run(watch(config, is_enough))
    run = folder.run_id()
    log = decide(folder.job(), run, longest_copy(folder.kit(asked.server), run))
    return progress(log, looks, looks[0].version + warm_rounds)


def projected(job_file: Path, measured: Figures, cores: int, threads_cost: float) -> Figures:
    """Returns the minutes of the main job's epoch by each limit. Links and disks are left out."""
    studies = load_job(NETWORKS.parent / "alliance.toml").studies
    job = replace(load_job(job_file), studies=studies, trunk_servers=_SERVERS)
    job = sized(job, job_file, server_machine(_CORES), is_shared=False, is_new=True)
    studies_per_s = measured["studies_per_s"] * _SERVERS * _CORES / cores / threads_cost
    rounds = job.total_steps / round_span(job.round_steps)[1]
    return {
        "threads_a_pass": job.numerics.threads_a_pass,
        "minutes_by_cores": round(sum(job.founding.values()) / studies_per_s / 60, 1),
        "minutes_by_rounds": round(rounds * measured["round_s"]["p50"] / 60, 1),
    }


def measure(asked: argparse.Namespace) -> None:
    folder = RunFolder(asked.dir / "alliance")
    servers, cores = folder.job().trunk_servers, folder.kit("trunk-0").node("trunk-0").threads
    calm = timed(asked, folder, asked.warm_rounds)
    calm["share_of_passes_alone"] = round(calm["studies_per_s"] / servers / asked.alone, 3)
    print("calm:", json.dumps(calm), flush=True)
    if asked.lose:
        with subprocess.Popen(asked.lose, shell=True):
            after = timed(asked, folder, 1)
        share = after["studies_per_s"] / (servers - 1) / asked.alone
        print("after the loss:", json.dumps(after | {"share_of_passes_alone": round(share, 3)}))
    epoch = projected(asked.dir / "job.toml", calm, servers * cores, asked.threads_cost)
    print(f"on {_SERVERS} servers of {_CORES} cores:", json.dumps(epoch))


def main() -> None:
    parser = job_options(__doc__)
    parser.set_defaults(hospitals=40, steps=100_000)
    parser.add_argument("action", choices=["kits", "measure"])
    parser.add_argument("dir", type=Path)
    parser.add_argument("--hosts", nargs="+", default=[f"node{n}" for n in range(_SERVERS)])
    parser.add_argument("--port", type=int, default=7443)
    parser.add_argument("--cores", type=int, default=8, help="of each server")
    parser.add_argument("--memory-gib", type=int, default=32, help="of each server")
    parser.add_argument("--server", default="trunk-0", help="that runs on this machine")
    parser.add_argument("--alone", type=float, default=float("nan"))
    parser.add_argument("--lose", metavar="COMMAND")
    cost = "a pass's processor time with the projected job's threads, over that with this job's"
    parser.add_argument("--threads-cost", type=float, default=1.5, help=cost)
    asked = parser.parse_args()
    numerics.pin()
    (make_kits if asked.action == "kits" else measure)(asked)


if __name__ == "__main__":
    main()
