"""`splitledger certificate renew`: signs the renewals that the nodes have left at the servers.

Only this command signs by itself, and only in the folder that has the authorities' keys. A console
starts it when a certificate is due, so the process that serves the page never reads those keys.
"""

import asyncio
import collections
import contextlib
import datetime
import logging
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

from splitledger.config.folder import OPERATOR, RunFolder
from splitledger.config.node import role_of
from splitledger.config.timing import FIRST_RENEWAL_S, RENEWALS_EVERY_S
from splitledger.errors import BadInputError, FatalError
from splitledger.identity.authorities import Authorities
from splitledger.identity.certificates import Certificate, utc_now
from splitledger.identity.credentials import Credentials
from splitledger.identity.renewals import Standing, is_request_of, judge, key_at
from splitledger.jobs.children import run_command
from splitledger.jobs.contacts import Contacts
from splitledger.jobs.folders import lay_out
from splitledger.jobs.leaving import kit_of
from splitledger.jobs.queue_replica import QueueReplica
from splitledger.operations.operator import Operator
from splitledger.protocol.alliance import Alliance
from splitledger.protocol.messages import HeldRenewals, SwapRenewals
from splitledger.transport.renewals import renew_at

log = logging.getLogger(__name__)


@dataclass
class Renewals:
    signed: list[Certificate] = field(default_factory=list)
    refused: dict[str, str] = field(default_factory=dict)  # why, by name


async def renew(copy: QueueReplica) -> Renewals:
    """Another operator's kit has no authorities, and only asks for its own renewal."""
    authorities = _signing_authorities(copy) if copy.kit.authorities.is_dir() else None
    with Contacts(copy, copy.config.answers_egress_path) as contacts:
        await contacts.compare_with_all()
        if not contacts.current:
            needed = contacts.network.trust.obstacle
            raise FatalError(
                "No trunk server can read the queue, so nothing is renewed. Check that the servers "
                "and the ledger run." + (f" This command needs {needed}." if needed else "")
            )
        await _renew_own(copy, contacts)
        renewals = await _sign_all(copy, contacts, authorities) if authorities else Renewals()
        if renewals.signed:
            await _renew_own(copy, contacts)
        return renewals


def _signing_authorities(copy: QueueReplica) -> Authorities:
    (authorities := Authorities(copy.kit.authorities)).require_those_of(copy.config.run)
    if not authorities.renew_for_days:
        raise BadInputError(
            "The alliance file has `renew_for_days = 0`, so certificates are renewed only with "
            "`splitledger certificate sign`. To allow this command, remove that key and run "
            "`splitledger provision` again."
        )
    return authorities


async def _renew_own(copy: QueueReplica, contacts: Contacts) -> None:
    async def ask(server: str) -> None:
        if contacts.network.trust.own.is_due:
            await renew_at(server, contacts.network, copy.credentials)

    for server in sorted(contacts.current):  # in turn, as any of them may have the answer
        await contacts.with_each(ask, [server])


async def _sign_all(copy: QueueReplica, contacts: Contacts, authorities: Authorities) -> Renewals:
    held = await _swap(contacts, authorities)
    logs = await _retired_in_open_jobs(copy) if any(each.requests for each in held) else {}
    revocations = contacts.network.trust.revocations  # which the servers have brought up to date
    revoked = {*revocations.core.serials, *revocations.edge.serials}
    renewals = settle(authorities, copy.credentials, held, revoked, copy.queue, logs)
    if renewals.signed:
        await _swap(contacts, authorities)
    return renewals


async def _swap(contacts: Contacts, authorities: Authorities) -> list[HeldRenewals]:
    told = SwapRenewals([each.der for each in authorities.awaited_renewals()])
    held: list[HeldRenewals] = []

    async def swap(server: str) -> None:
        async with contacts.opened(server, told) as channel:
            held.append(await channel.receive(HeldRenewals))

    if not await contacts.with_each(swap):
        raise FatalError("No trunk server answers about renewals. Run the command again.")
    return held


async def _retired_in_open_jobs(copy: QueueReplica) -> dict[str, set[str]]:
    """Returns whom each job's log has retired, by run. A job with no ready server is left out."""
    retired = {}
    for job in copy.queue.open:
        with contextlib.closing(Operator(lay_out(copy, job))) as operator:
            if ready := [
                each for each in (await operator.survey()).values() if each and each.ready
            ]:
                retired[job.run] = {name for status in ready for name in status.retired}
    return retired


def why_it_has_left(name: str, queue: Alliance, logs: dict[str, set[str]]) -> str:
    """A hospital is retired from one job at a time, so the last in which it took part decides."""
    if name in queue.gone:
        return "it has left the alliance"
    if role_of(name) == "trunk":
        jobs = [job for job in queue.open if name in logs.get(job.run, ())]
    else:
        jobs = sorted((e for e in queue.jobs if name in e.had_a_turn), key=lambda e: e.place)[-1:]
    for job in jobs:
        if job.stays_away(name) and name not in job.retired:
            continue  # its log says the same of a withdrawal, which is from this job alone
        if job.is_open and job.run not in logs:
            return f"no trunk server can say yet whether job {job.name} has retired it"
        at_its_end = {*job.ended.known} - {*job.ended.hospitals} if job.ended else set()
        if name in logs.get(job.run, job.retired | at_its_end):
            return f"it has been retired from job {job.name}"
    return ""


def settle(
    authorities: Authorities,
    credentials: Credentials,
    held: list[HeldRenewals],
    revoked: set[int],
    queue: Alliance,
    logs: dict[str, set[str]],
) -> Renewals:
    """Judges the servers' requests. It holds the authorities' lock, so no `revoke` misses one."""
    contents = {content for each in held for content in each.shown}
    shown = {each.serial: each for each in map(credentials.of_the_alliance, contents) if each}
    keys = collections.defaultdict[int, set[bytes]](set)
    for request in {request for each in held for request in each.requests}:
        if (asker := shown.get(int.from_bytes(request.serial))) and is_request_of(asker, request):
            keys[asker.serial].add(request.key)
    renewals, renew_for = Renewals(), datetime.timedelta(days=authorities.renew_for_days)
    with authorities.changing:
        for certificate in sorted(shown.values(), key=lambda each: each.signed_at):
            authorities.note_in_use(certificate)
        revoked = revoked | authorities.revoked_serials()
        for asker in sorted(map(shown.__getitem__, keys), key=lambda each: each.signed_at):
            name, asked = asker.name, keys[asker.serial]
            left = why_it_has_left(name, queue, logs)
            standing = Standing(
                authorities.issued(name), revoked, authorities.is_disputed(name), left
            )
            verdict = judge(asker, asked, standing, renew_for, utc_now())
            if verdict.act == "sign":
                renewals.signed.append(authorities.renew(asker, key_at(*asked)))
            elif verdict.act == "dispute":
                authorities.note_dispute(asker)
            elif verdict.act == "refuse" and not asker.has_expired:
                renewals.refused[name] = verdict.why
    return renewals


async def keep_signing(folder: RunFolder) -> NoReturn:
    """Is a console's part. It goes on while a replaced certificate is valid, to hear a dispute."""
    if folder.is_on_one_machine:
        await asyncio.sleep(math.inf)
    pause_s = FIRST_RENEWAL_S
    while True:
        try:
            kit = kit_of(folder)
            before = await asyncio.to_thread(_renewable_in, kit)
            if any(each.is_due for each in before):
                await run_command("certificate", "renew", kit.root, is_quiet=True)
                for new in {*await asyncio.to_thread(_renewable_in, kit)} - {*before}:
                    log.info("%s has a new certificate, valid until %s", new.name, new.expiry)
        except (OSError, BadInputError) as error:
            log.warning("the console cannot renew certificates just now: %s", error)
        await asyncio.sleep(pause_s := min(2 * pause_s, RENEWALS_EVERY_S))


def _renewable_in(kit: RunFolder) -> list[Certificate]:
    if not kit.authorities.is_dir():
        return [Certificate.read(Credentials(Path(kit.node(OPERATOR).credentials)).certificate)]
    authorities = Authorities(kit.authorities)
    in_force = authorities.in_force().values() if authorities.renew_for_days else ()
    return [each for certificates in in_force for each in certificates if not each.has_expired]
