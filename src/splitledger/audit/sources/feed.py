"""A hospital's feed: the facts that concern it, which is all that it is ever told of the log.

A check sends what a rebuild sends and no more, through the same boundary, and changes nothing.
"""

import asyncio
import contextlib
import math
import random
from pathlib import Path

from splitledger.audit.findings import BrokenError, Findings
from splitledger.audit.log import Log
from splitledger.audit.models import open_hospital
from splitledger.audit.sources.telling import ImpossibleError, Telling
from splitledger.config.job import Job
from splitledger.config.node import NodeConfig
from splitledger.errors import FatalError
from splitledger.hospital.boundary import Boundary
from splitledger.hospital.dropping import gather_lists, require_every_list
from splitledger.hospital.egress import EgressFile
from splitledger.hospital.gate import Gate
from splitledger.hospital.home import stop_if_hopeless
from splitledger.hospital.opinions import Opinions
from splitledger.hospital.rebuilding import Recomputer
from splitledger.hospital.servers import Servers
from splitledger.identity.credentials import Credentials
from splitledger.learning.hospital import BottomAndHead
from splitledger.node.process import ThreadWorkers
from splitledger.protocol.messages import News
from splitledger.protocol.ports import LinkError
from splitledger.system.concurrency import Waits
from splitledger.transport.network import TlsNetwork

_TELLERS = 2  # a feed is not signed, so it is heard from this many servers
_PATIENCE_S = 30.0  # for a second server, if a pass has not given the log's result


class Feed(contextlib.ExitStack):
    def __init__(self, config: NodeConfig) -> None:
        super().__init__()
        self.config, job = config, config.own_job()
        gather_lists(config)
        self._gate, credentials = Gate(config, job), Credentials(Path(config.credentials))
        self.secret = credentials.secret()
        self.model = model = open_hospital(
            BottomAndHead, job, config.name, credentials, run=config.run
        )
        self._job = job.counting({config.name: model.training_count})
        self.run = self.enter_context(asyncio.Runner()).run
        egress = EgressFile.in_turn(config.checks_egress_path, self.secret)
        self.network = network = TlsNetwork.of(config, credentials)
        self._last_news = News([], False, [])
        self.callback(egress.close)
        self.callback(network.close)
        guarded, policy = self._gate.guarding(egress, Waits()), self._gate.policy
        self.boundary = Boundary(
            config.name, network, guarded, model.cut, job.usual_lease_s, policy
        )

    def recomputer(self, job: Job) -> Recomputer:
        """`job` is the log's, which has this hospital's own count of studies."""
        require_every_list(self.config)
        self._gate.require(with_labels=True)  # as a step's gradients leave again
        servers, patience_s = Servers(self.network, random.Random()), (math.inf, _PATIENCE_S)
        servers.note_voters(self._last_news.voters, self._last_news.together)
        opinions = Opinions(servers, Waits(), stop_if_hopeless, lambda: True, patience_s)
        passes = ThreadWorkers(self.config.threads, "passes")
        return Recomputer(self.config.name, job, self.model, passes, self.boundary, opinions)

    def read_log(self, findings: Findings) -> Log:
        """As far as the feed shows it."""
        tellings: dict[str, Telling] = {}
        asked: set[str] = set()
        own_lines = _count_lines(self.config.history_path)
        while len(tellings) < _TELLERS and (others := set(self.network.servers) - asked):
            asked.add(server := random.choice(sorted(others)))
            tellings[server] = Telling(self._job, self.config.run, self.config.name, own_lines)
            self._hear(server, tellings, findings)
            most = max((len(each.items) for each in tellings.values()), default=0)
            for behind in [name for name, each in tellings.items() if len(each.items) < most]:
                self._hear(behind, tellings, findings, most)
        if not tellings:
            needed = self.network.trust.obstacle or "a trunk server that is ready"
            doubts = "".join(f" {note}." for note in findings.notes)
            raise FatalError(f"This check needs {needed}.{doubts}")
        first, *rest = tellings.values()
        tellers = " and ".join(sorted(tellings))
        if any(each.items != first.items for each in rest):
            raise BrokenError(f"{tellers} give this hospital different versions of the log.")
        read = f"this hospital's {len(first.items)} facts of the log were read from {tellers}"
        if len(tellings) < min(_TELLERS, len(asked)):
            findings.unchecked.append(f"{read} alone, and no second server has confirmed them")
        else:
            findings.notes.append(read)
        return first.log()

    def _hear(
        self, server: str, tellings: dict[str, Telling], findings: Findings, length: int = 0
    ) -> None:
        """All that it has to tell, or just so many facts. If it fails, it has told nothing."""
        try:
            self.run(self._follow(server, tellings[server], length))
        except (LinkError, ImpossibleError) as error:
            del tellings[server]
            if isinstance(error, ImpossibleError):
                findings.notes.append(f"{server} is not believed, because it told of {error}")

    async def _follow(self, server: str, telling: Telling, length: int) -> None:
        is_wanted = True
        while is_wanted:
            self._last_news = news = await self.boundary.follow(server, telling.follow)
            self.network.learn(news.addresses)
            for item in news.items[: length - len(telling.items) if length else None]:
                telling.hear(item)
            is_wanted = len(telling.items) < length if length else news.more
            if is_wanted and not news.items:
                raise LinkError(f"{server} tells no more")


def _count_lines(path: Path) -> int:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as lines:
        return sum(1 for _ in lines)
    return 0
