"""This node's copy of the queue, and what follows from it together with the node's own files.

The copy is read by the same rules as at a trunk server, so no server can forge an offer, an answer
or a warrant in it. A server can only hold back its end, which `contacts.py` guards against.
"""

import asyncio
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.config.node import NodeConfig, load_node, role_of
from splitledger.config.zones import latest
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.identity.revocations import lists_of
from splitledger.jobs.answers import Answers
from splitledger.jobs.restores import Mark
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.entries import encode
from splitledger.protocol.machines import Machines
from splitledger.protocol.notices import Answer, Notice, Serving, Statement, signed
from splitledger.protocol.queue import Queued
from splitledger.protocol.steps import private_digest
from splitledger.storage.files import make_folder, read_line, with_checksum, write_durably
from splitledger.storage.queue_log import QueueLog, has_a_queue


class QueueReplica(QueueLog):
    def __init__(self, node_file: Path) -> None:
        self.node_file, self.config = node_file.resolve(), (config := load_node(node_file))
        self.kit = RunFolder(Path(config.job).parent)
        self.credentials = own = Credentials(Path(config.credentials))
        if own.job:
            raise BadInputError(
                f"{self.kit.root} is one job's folder. Name the kit that contains this folder."
            )
        core, edge = map(Certificate.read, (own.core_authority, own.edge_authority))
        first = load_job(Path(config.job)).grown(config.admitted)
        folder = make_folder(self.kit.queue)
        super().__init__(folder, Alliance(config.run, first, (core.der, edge.der)))
        self._lists, self._is_a_site = lists_of(own), role_of(config.name) == "hospital"
        self._viewed: tuple[object, Alliance] = None, self._log  # how things stood, and the view
        if self._is_a_site:
            self.answers = Answers(folder, config.name, own, self._log.first.plan)
            self.answers.read_again()
            self.mark = Mark(folder / "mark", own.queue_note)

    @property
    def queue(self) -> Alliance:
        """The queue. At a hospital, it has the answers that the hospital has really given."""
        if not self._is_a_site:
            return self._log
        if self._viewed[0] != (self.chain, len(self.answers.plans)):
            view = self.answers.view_of(self._log)
            self._viewed = (self.chain, len(self.answers.plans)), view
        return self._viewed[1]

    @property
    def is_in_use(self) -> bool:
        """Whether this node has heard anything of the queue."""
        return bool(self.count) or has_a_queue(self.kit.queue)

    def read_again(self) -> None:
        """Takes up what another process has put in the folder, or in the revocation lists."""
        if self._is_a_site:
            self.answers.read_again()
        for each in self._lists:
            each.read_again()
        super().read_again()

    async def save(self) -> None:
        if self._is_a_site and self.queue:  # which shows any answers that the site has lost
            await asyncio.to_thread(self.answers.store)
        await super().save()

    @property
    def enrolled(self) -> dict[str, str]:
        """The address of every trunk server that there has ever been. The node file knows best."""
        own = self.config.servers
        return own | self.queue.enrolled | self.queue.planned | own

    @property
    def servers(self) -> dict[str, str]:
        """Those that have not left. An operator's key must not leave a node with nobody to ask."""
        enrolled, gone = self.enrolled, self.queue.gone
        return {name: at for name, at in enrolled.items() if name not in gone} or enrolled

    @property
    def machines(self) -> Machines:
        return Machines.at(self.enrolled, latest(self.config.zones, self.queue.zones))

    @property
    def has_later_zones(self) -> bool:
        """Whether this node's file has zones that no trunk server is known to have."""
        return self.config.zones.named_s > self.queue.zones.named_s

    @property
    def leaving(self) -> set[str]:
        """None, while two commands that have crossed would leave all servers in one zone."""
        return self.queue.leaving if self.can_spare(()) else set()

    @property
    def staying(self) -> list[str]:
        leaving = self.leaving
        return [name for name in self.servers if name not in leaving]

    def can_spare(self, servers: Collection[str]) -> bool:
        """As well as all that have been told to leave."""
        others, enrolled = self.servers.keys() - {*self.queue.leaving, *servers}, self.enrolled
        return self.machines.survive_a_loss(others, among=enrolled)

    def survive_a_loss(self, holders: Collection[str]) -> bool:
        """Whether these are in two zones that stay, if the installation ever had two."""
        staying, enrolled = {*holders}.intersection(self.staying), self.enrolled
        return self.machines.survive_a_loss(staying, among=enrolled)

    def is_deserted(self, job: Queued) -> bool:
        """It needs other servers, as its own have left, or have since been named as one zone."""
        remaining, enrolled = {*job.roster} - self.queue.gone, self.enrolled
        are_enough = self.machines.survive_a_loss(remaining, among=enrolled)
        has_changed = len(remaining) < len(job.roster) or bool(self.queue.zones.of)
        return has_changed and not are_enough

    def runs_on(self, job: Queued, server: str) -> bool:
        """Says whether the server has a process for the job while the job is open.

        A server of the first job may be started before it is added. And any server may have the
        last copy of what a job wrote in an earlier turn, since all of them keep a closed job.
        """
        is_open = job.is_first or job.end > 0 or self.is_deserted(job)
        return is_open or server in job.roster

    @property
    def revoked(self) -> tuple[int, int]:
        """How many certificates of each authority it knows to be revoked."""
        return len(self._lists[0].serials), len(self._lists[1].serials)

    @property
    def known_jobs(self) -> list[Queued]:
        """The queue's jobs, and those that this hospital has answered although it lacks them."""
        queue = self.queue
        return [*queue.jobs, *(self.answers.missing_from(queue) if self._is_a_site else ())]

    def find(self, run: str) -> Queued | None:
        return self.queue.by_run.get(run) or next(
            (e for e in self.known_jobs if e.run == run), None
        )

    def job(self, run: str) -> Queued:
        if job := self.find(run):
            return job
        raise BadInputError(f"The trunk servers no longer have job {run}. Submit it again.")

    def named(self, name: str) -> list[Queued]:
        return self.queue.named(name) or [e for e in self.known_jobs if name in (e.run, e.name)]

    @property
    def serial(self) -> int:
        """The serial number of this node's present certificate."""
        return Certificate.read(self.credentials.certificate).serial

    def sign(self, statement: Statement) -> Notice:
        own = Certificate.read(self.credentials.certificate)
        return signed(statement, own.der, read_key(self.credentials.key_of(own)))

    # Only at a hospital.

    @property
    def may_be_restored(self) -> bool:
        """Whether the kit may be from a backup. One with no mark is new, unless it has answered."""
        return not self.mark.is_intact and (self.mark.was_made or bool(self.answers.plans))

    @property
    def move_note(self) -> Path:
        return self.kit.queue / "moving"

    def hand_over(self) -> None:
        """Notes that this kit has all the hospital's answers, for a copy of it to go by."""
        write_durably(self.move_note, with_checksum(self._starts_so_far()), is_shared=True)

    @property
    def is_handed_over(self) -> bool:
        """It is void once any copy has started since, so a backup of the note is of no use."""
        return read_line(self.move_note) == self._starts_so_far()

    def _starts_so_far(self) -> bytes:
        starts = sorted(each.process for each in self.servings)
        return private_digest(self.credentials.secret(), encode(("moving", starts))).hex().encode()

    def approval_mark(self, run: str) -> Mark:
        """Returns the mark that is intact if `approve` was given since the kit's last restore."""
        return Mark(self.kit.queue / f"{run}.mark", self.kit.queue / f"{run}.note")

    def record(self, answer: Answer) -> None:
        """Stores an answer, by which the hospital goes even if no server ever hears of it."""
        if not self.may_be_restored:
            self.mark.make()  # anew, so that no restore can drop the answer and leave the mark
        self.answers.add(answer, self.job(answer.run).plan)
        self.answers.store()
        self.approval_mark(answer.run).remove()

    def sealed(self, serving: Serving) -> Serving:
        content = encode(replace(serving, seal=b""))
        return replace(serving, seal=private_digest(self.credentials.secret(), content))

    @property
    def servings(self) -> list[Serving]:
        """What the holders of this hospital's secret have said, with any certificate."""
        return [each for each in self._said_in_its_name() if each == self.sealed(each)]

    @property
    def had_another_secret(self) -> bool:
        """Whether a holder of a certificate in this hospital's name has said so."""
        return any(e.has_joined and e != self.sealed(e) for e in self._said_in_its_name())

    def _said_in_its_name(self) -> list[Serving]:
        return [said for (site, _), said in self.queue.servings.items() if site == self.config.name]

    @property
    def has_joined(self) -> bool:
        """Whether some job is known to have taken this hospital with the secret that it has now."""
        return any(each.has_joined for each in self.servings) or self.credentials.has_joined()


def known_jobs(kit: NodeConfig) -> list[Queued]:
    """Returns the jobs as the kit last heard of them. A run's folder has no queue, and so none."""
    if not (kit.read_from and has_a_queue(RunFolder(Path(kit.job).parent).queue)):
        return []
    return QueueReplica(Path(kit.read_from)).queue.jobs
