"""This node's copy of the queue: a file for each notice, which is believed only if it is signed.

`serve` and the commands share the folder. A file is named by its digest, so no process overwrites
another's, and a damaged file is merely missing until a trunk server tells of its notice again.
"""

import asyncio
import contextlib
import errno
import itertools
import logging
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitledger.concurrency import Signal
from splitledger.config.folder import RunFolder
from splitledger.config.job import load_job
from splitledger.config.names import is_hospital
from splitledger.config.node import load_node, role_of
from splitledger.config.zones import latest
from splitledger.errors import BadInputError
from splitledger.identity.certificates import Certificate
from splitledger.identity.credentials import Credentials, read_key
from splitledger.identity.revocations import lists_of
from splitledger.installation.restores import Mark
from splitledger.protocol import notices
from splitledger.protocol.belief import Signed, belief_in, capped, floods_in
from splitledger.protocol.entries import encode
from splitledger.protocol.machines import Machines
from splitledger.protocol.messages import Revoked
from splitledger.protocol.notices import (
    Answer,
    Key,
    LeftOut,
    Notice,
    Offer,
    Removed,
    Serving,
    Statement,
    key_of,
    rank_of,
)
from splitledger.protocol.queue import Queue, Queued
from splitledger.protocol.steps import digest, private_digest
from splitledger.storage.files import files_in, make_folder, write_durably

log = logging.getLogger(__name__)

MOST_OFFERS = 200  # of one certificate, not counting the jobs that have been removed
MOST_LEFT_OUT = 1000  # by one certificate, of the hospitals that the first job did not begin with
_COARSE_S = 3.0
_MOST_NOTICE_BYTES = 1 << 19  # so that every notice fits in a message, and can be handed on

Slot = tuple[Key, str, int]  # with the signer's name and serial number. Each holds one notice.


class Copy:
    def __init__(self, node_file: Path) -> None:
        self.node_file, self.config = node_file.resolve(), (config := load_node(node_file))
        self.kit = RunFolder(Path(config.job).parent)
        self.credentials = own = Credentials(Path(config.credentials))
        if own.job:
            raise BadInputError(
                f"{self.kit.root} is one job's folder. Name the kit that contains this folder."
            )
        self.changed = Signal()
        self.held: dict[Slot, Notice] = {}  # in the order in which they came
        self.count = 0  # of those that have come, the replaced among them
        self.unsealed: set[str] = set()  # runs that somebody has approved in this site's name
        self.set_aside: dict[str, Offer] = {}  # by run. The queue lacks these jobs.
        self._recalled: set[str] = set()  # runs that a command has named, though they are set aside
        self.had_another_secret = False  # as a holder of a certificate in its name has said
        self._numbers: dict[Slot, int] = {}
        self._files: set[str] = set()  # that have been looked at
        self._unwritten: list[Notice] = []  # removals, by which a full disk gets room again
        self._read_at_s: float | None = None  # the folder's time, when it was last read
        self._taking = asyncio.Lock()
        self._first_job = load_job(Path(config.job)).grown(config.admitted)
        self._folder = make_folder(self.kit.queue)
        self.mark = Mark(self._folder / "mark", own.queue_note)
        core, edge = map(Certificate.read, (own.core_authority, own.edge_authority))
        self._authorities = core.der, edge.der
        self._lists = lists_of(own)
        self.queue = self._read_queue()
        self.read_again()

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
        """So many of its own servers have left that it needs those which have kept it."""
        remaining, enrolled = {*job.roster} - self.queue.gone, self.enrolled
        are_enough = self.machines.survive_a_loss(remaining, among=enrolled)
        return len(remaining) < len(job.roster) and not are_enough

    def runs_on(self, job: Queued, server: str) -> bool:
        """A server of the first job may be started before it is added."""
        is_open = job.is_first or job.may_have_grown or self.is_deserted(job)
        return is_open or server in job.roster

    @property
    def revoked(self) -> tuple[int, int]:
        """How many certificates of each authority it knows to be revoked."""
        return len(self._lists[0].serials), len(self._lists[1].serials)

    @property
    def may_be_restored(self) -> bool:
        """Of a hospital's copy. One without a mark is new, unless the hospital has answered."""
        if self.mark.was_made:
            return not self.mark.is_intact
        return bool(self._own_answers())

    def has_its_answers_on_disk(self) -> bool:
        return all(self._path(notice).exists() for notice in self._own_answers())

    def _own_answers(self) -> list[Notice]:
        own = (notice for slot, notice in self.held.items() if slot[1] == self.config.name)
        return [notice for notice in own if isinstance(notice.statement, Answer)]

    def find(self, run: str) -> Queued | None:
        """Of a job that is set aside, it tells only what was offered."""
        if (offer := self.set_aside.get(run)) and offer.plan:
            return Queued(run, offer.plan.job, offer.plan, offer.attempt)
        return self.queue.by_run.get(run)

    def job(self, run: str) -> Queued:
        """One that the queue has had, though a revocation may since have set it aside."""
        return self.find(run) or self.queue.by_run[run]

    def named(self, name: str) -> list[Queued]:
        """If the queue has no such job, one that is set aside is read again, by this process."""
        if not self.queue.named(name):
            plans = ((run, offer.plan) for run, offer in self.set_aside.items())
            if runs := {run for run, plan in plans if plan and name in (run, plan.name)}:
                self._recalled |= runs
                self._read_anew()
        return self.queue.named(name)

    def since(self, count: int) -> list[tuple[int, Notice]]:
        """Each with the count at its coming."""
        numbered = ((self._numbers[slot], notice) for slot, notice in self.held.items())
        return [each for each in numbered if each[0] > count]

    def author_of(self, notice: Notice) -> str | None:
        return notices.author_of(notice, self._authorities)

    def slot_of(self, notice: Notice) -> Slot:
        """It does not check the signature."""
        author, _, serial = notices.holder_of(notice.certificate)
        return key_of(notice.statement, author), author, serial

    def has_room_for(self, run: str, serial: int) -> bool:
        """Whether that certificate may offer the job. Only a new job is ever turned away."""
        removed = {job.run for job in self.queue.jobs if job.is_removed}
        own = (notice.statement for slot, notice in self.held.items() if slot[2] == serial)
        kept = [each for each in own if isinstance(each, Offer) and each.run not in removed]
        return run in self.queue.by_run or len(kept) < MOST_OFFERS

    def has_room_to_leave_out(self, order: LeftOut, serial: int) -> bool:
        """Only a name that the job did not begin with is ever turned away."""
        kind = self.config.run, LeftOut.__name__
        names = {key[2] for key, _, signer in self.held if (key[:2], signer) == (kind, serial)}
        is_admitted = order.run == self.config.run and order.site not in self._first_job.founding
        return not is_admitted or len(names.difference(self._first_job.founding)) < MOST_LEFT_OUT

    def seal(self, job: Queued, says: str) -> bytes:
        """Of this hospital's answer."""
        answered = job.run if job.is_first else job.plan.digest
        return private_digest(self.credentials.secret(), encode(("answer", answered, says)))

    def sealed(self, serving: Serving) -> Serving:
        content = encode(replace(serving, seal=b""))
        return replace(serving, seal=private_digest(self.credentials.secret(), content))

    @property
    def servings(self) -> list[Serving]:
        """What the holders of this hospital's secret have said, with any certificate."""
        own = (
            notice.statement for slot, notice in self.held.items() if slot[1] == self.config.name
        )
        return [each for each in own if isinstance(each, Serving)]

    def has_signed(self, statement: Statement) -> bool:
        """With its present certificate, which `revoke` can then find in the queue."""
        name, serial = self.config.name, Certificate.read(self.credentials.certificate).serial
        held = self.held.get((key_of(statement, name), name, serial))
        return held is not None and held.statement == statement

    @property
    def has_joined(self) -> bool:
        """Whether some job is known to have taken this hospital with the secret that it has now."""
        return any(each.has_joined for each in self.servings) or self.credentials.has_joined()

    async def say(
        self, statement: Statement, is_due: Callable[[], bool] = lambda: True
    ) -> Notice | None:
        """Signs it and keeps it, if it `is_due` at that moment. Others have yet to be told."""
        own = Certificate.read(self.credentials.certificate)
        statement = capped(statement, self.revoked[0 if role_of(own.name) == "trunk" else 1])
        notice = notices.signed(statement, own.der, read_key(self.credentials.key_of(own)))
        if not readable([content := encode(notice)]) or len(content) > _MOST_NOTICE_BYTES:
            raise BadInputError(f"No node could read this notice: {statement!r:.200}")
        async with self._taking:
            if not is_due():
                return None
            if isinstance(statement, Answer) and not self.may_be_restored:
                await asyncio.to_thread(self.mark.make)
            await self._take([notice])
        return notice

    async def take(self, told: list[Notice]) -> None:
        """A notice is on the disk before this node acts on it, or tells of it.

        Only a removal counts even if the disk is full, although this raises all the same.
        """
        async with self._taking:  # or what every server tells would be written for each
            await self._take(told)

    async def _take(self, told: list[Notice]) -> None:
        try:
            for alike in _offers_first(told):
                if news := [e for e in alike if e in self._unwritten or self._is_news(e)]:
                    await asyncio.to_thread(self._write, news)
                    self._adopt(news)
        except OSError as error:
            if error.errno == errno.ENOSPC:
                self._go_by_removals(told)
            raise

    def _go_by_removals(self, told: list[Notice]) -> None:
        """With the offer of a removed job, if the disk was too full even for that."""
        removals = [e for e in told if isinstance(e.statement, Removed) and self.author_of(e)]
        unknown = {each.statement.run for each in removals} - self.queue.by_run.keys()
        offers = [each for each in _offers_first(told)[0] if each.statement.run in unknown]
        for alike in offers, removals:
            self._unwritten += (news := list(filter(self._is_news, alike)))
            self._adopt(news)

    def take_lists(self, lists: Revoked) -> None:
        """It goes by them at once, whether or not they can be written."""
        if self._lists[0].take(lists.core) | self._lists[1].take(lists.edge):
            self._read_anew()

    async def until_taken(self) -> None:
        """While notices are being taken, the queue may show an offer without its answers."""
        async with self._taking:
            pass

    def read_again(self) -> None:
        """Takes up what another process has put in the folder, or in the revocation lists."""
        if self._lists[0].read_again() | self._lists[1].read_again():
            self._read_anew()
        with contextlib.suppress(OSError):
            self._write(self._unwritten)
            self._unwritten = []
        found, looked_at = [], []
        # A folder's time is coarse, so it proves nothing while it is recent.
        changed_s = make_folder(self._folder).stat().st_mtime
        if changed_s == self._read_at_s:
            return
        is_settled = abs(time.time() - changed_s) > _COARSE_S
        for path in files_in(self._folder, "*.notice"):
            if path.name not in self._files:
                with contextlib.suppress(FileNotFoundError):
                    found += readable([path.read_bytes()])
                looked_at.append(path.name)
        for alike in _offers_first(found):
            self._adopt(list(filter(self._is_news, alike)))
        self._files.update(looked_at)
        self._read_at_s = changed_s if is_settled else None

    def _is_news(self, notice: Notice) -> bool:
        statement = notice.statement
        if not (author := self.author_of(notice)):
            return False
        held = self.held.get(self.slot_of(notice))
        if held and rank_of(held.statement) >= rank_of(statement):
            return False
        if len(encode(notice)) > _MOST_NOTICE_BYTES:
            return False
        job = self.find(statement.run)
        if isinstance(statement, Offer):
            is_same = job is None or job.offer(statement.attempt) == statement
            return self._is_sound(statement) and is_same
        if job and isinstance(statement, Answer) and author == self.config.name:
            if not (is_sealed := statement.seal == self.seal(job, statement.says)):
                log.warning("ignores an answer in its name to %s, which it never gave", job.name)
                self.unsealed |= {job.run} if statement.says == "approved" else set()
            return is_sealed
        if job and isinstance(statement, Serving) and author == self.config.name:
            is_sealed = statement == self.sealed(statement)
            self.had_another_secret |= statement.has_joined and not is_sealed
            return is_sealed
        if isinstance(statement, Serving):
            return statement.run == self.config.run
        if job and isinstance(statement, LeftOut):
            # This node's file may be older than a hospital's admission to the first job.
            site = statement.site
            return is_hospital(site) if job.is_first else site in job.job.hospitals
        return job is not None

    def _is_sound(self, offer: Offer) -> bool:
        if (plan := offer.plan) is None:
            return offer.run == self.config.run
        with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError, OverflowError):
            encode(plan.job.network)  # as its digest will, though TOML's integers have no limit
            is_plain = plan.job == plan.job.grown(())
            return is_plain and (plan.alliance, plan.run) == (self.config.run, offer.run)
        return False

    def _write(self, news: list[Notice]) -> None:
        for notice in news:
            make_folder(self._folder)
            write_durably(self._path(notice), encode(notice), is_shared=True)

    def _adopt(self, news: list[Notice]) -> None:
        for notice in news:
            pair = [notice, *filter(None, [self.held.get(slot := self.slot_of(notice))])]
            later, *earlier = sorted(pair, key=lambda each: rank_of(each.statement), reverse=True)
            self._put_last(slot, later)
            if earlier and isinstance(later.statement, Offer):
                self._put_behind(later.statement)
            self._files.add(self._path(notice).name)
            for replaced in itertools.filterfalse(later.__eq__, earlier):
                self._files.discard(self._path(replaced).name)
                with contextlib.suppress(OSError):
                    self._path(replaced).unlink()
        if news:
            self._read_anew()

    def _put_last(self, slot: Slot, notice: Notice) -> None:
        self.held.pop(slot, None)
        self.count += 1
        self.held[slot], self._numbers[slot] = notice, self.count

    def _put_behind(self, offer: Offer) -> None:
        """A node that is told the queue page by page must hear of a job before all else of it."""
        for slot, notice in [*self.held.items()]:
            if notice.statement.run == offer.run and not isinstance(notice.statement, Offer):
                self._put_last(slot, notice)

    def _read_anew(self) -> None:
        self.queue = self._read_queue()
        self.changed.notify()

    def _read_queue(self) -> Queue:
        said = [Signed(*slot[1:], notice.statement) for slot, notice in self.held.items()]
        core, edge = (each.serials for each in self._lists)
        self.set_aside = floods_in(said, core, edge, MOST_OFFERS)
        for run in self._recalled:
            self.set_aside.pop(run, None)
        read = (each for each in said if each.statement.run not in self.set_aside)
        return Queue(self.config.run, self._first_job, *belief_in(read, core, edge))

    def _path(self, notice: Notice) -> Path:
        return self._folder / f"{digest(encode(notice)).hex()}.notice"


def readable(encoded: Iterable[bytes | msgspec.Raw]) -> list[Notice]:
    """One that cannot be read is merely missing, and hides no other."""
    found = []
    for content in encoded:
        with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
            notice = msgspec.msgpack.decode(content, type=Notice)
            notices.holder_of(notice.certificate)
            found.append(notice)
    return found


def _offers_first(told: list[Notice]) -> tuple[list[Notice], list[Notice]]:
    """Every other notice is about an offer, and counts only once that is known."""
    offers = [notice for notice in told if isinstance(notice.statement, Offer)]
    return offers, [notice for notice in told if not isinstance(notice.statement, Offer)]
