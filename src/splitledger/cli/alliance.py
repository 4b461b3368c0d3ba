"""The commands that set an alliance up on separate machines, and look after its certificates."""

import asyncio
import contextlib
import errno
import json
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from splitledger.cli.arguments import AsJson, Kit, prints_aside
from splitledger.config.folder import OPERATOR, RunFolder, load_kit, node_file_in
from splitledger.config.node import NodeConfig, role_of, split_address
from splitledger.config.own_settings import add_mark
from splitledger.errors import BadInputError, FatalError
from splitledger.learning import numerics
from splitledger.monitoring import escaping
from splitledger.system.whole_files import write_whole

if TYPE_CHECKING:
    from splitledger.identity.authorities import Authorities
    from splitledger.identity.certificates import Certificate

_PANEL = "Set an alliance up on separate machines"
app = typer.Typer()
certificate = typer.Typer(
    help="Request, sign, install, renew, revoke and list the nodes' certificates.",
    no_args_is_help=True,
)
app.add_typer(certificate, name="certificate", rich_help_panel=_PANEL)
Home = Annotated[Path, typer.Argument(help="The alliance's folder.", metavar="DIR")]
Node = Annotated[str, typer.Argument(help="The node's name, such as hospital-3.", metavar="NODE")]
Out = Annotated[Path | None, typer.Option(help="The file to write.", metavar="FILE")]


@app.command(rich_help_panel=_PANEL)
def provision(
    alliance_file: Annotated[Path, typer.Argument(metavar="ALLIANCE.toml")],
    root: Annotated[Path, typer.Option("--dir", help="The alliance's folder.", metavar="DIR")],
    # Spares a test the exchange of certificates and a second machine. The time that this saves was
    # not measured. It is off because the operator then holds every hospital's key and secret. Give
    # it only for a test without real patients. See journal/kits.md and journal/machines.md.
    trial: Annotated[
        bool,
        typer.Option(
            "--trial",
            help="For a trial without patient data: create the hospitals' keys and secrets here, "
            "copy their studies, accept unprotected labels, and allow any machines and zones.",
        ),
    ] = False,
) -> None:
    """Create the certificate authorities and a kit for each node. Run it again to add nodes."""
    numerics.pin()
    from splitledger.jobs.queue_replica import QueueReplica
    from splitledger.operations.layout import what_it_survives
    from splitledger.operations.provision import provision, zones_in
    from splitledger.storage.queue_log import has_a_queue

    folder = RunFolder(root)
    is_new, before = not folder.authorities.exists(), zones_in(folder)
    gone = (
        QueueReplica(folder.node_file(OPERATOR)).queue.gone if has_a_queue(folder.queue) else set()
    )
    new, own = provision(alliance_file, folder, trial, gone), folder.node(OPERATOR)
    ports = sorted({split_address(address)[1] for address in own.servers.values()})
    named = ", ".join(new) if len(new) <= 3 else len(new)
    print(f"The run's ID is {own.run}. New kits in {root / 'kits'}: {named or 'none'}.")
    print(
        f"Hospitals make outgoing connections to port {', '.join(map(str, ports))} of the trunk "
        "servers."
    )
    print(*map(escaping.one_line, what_it_survives(own, gone)), sep="\n")
    if own.zones != before and not is_new:
        print(
            "The zones have changed. Copy each server's and each member's node file to its "
            "machine, and restart those nodes one at a time. The replicas then move."
        )
    print(f"Keep {folder.authorities} private: its keys can sign a certificate for any node.")
    if not trial:
        print("Next, each hospital runs `splitledger certificate request KIT`.")


@app.command(rich_help_panel=_PANEL)
def preflight(kit: Kit, as_json: AsJson = False) -> None:
    """Check that this machine has everything that a node needs, and say how to fix problems."""
    numerics.pin()
    from splitledger.operations.preflight import preflight

    results = {}
    with prints_aside() if as_json else contextlib.nullcontext():
        for check, verdict, words in preflight(load_kit(kit)):
            results[check] = {"verdict": verdict, "words": words}
            if not as_json:
                print(f"{verdict:<8}{check:<12} {escaping.lines(words)}", flush=True)
    if as_json:
        print(json.dumps(results))
    raise typer.Exit(1 if any(each["verdict"] == "failed" for each in results.values()) else 0)


@certificate.command()
def request(
    kit: Kit,
    out: Out = None,
    # Accepts a kit with files that `provision` does not write. The gain was not measured. It is off
    # because a new kit could hide a secret or code in such files. Give it to renew the certificate
    # of a kit that the site has used. See journal/bugs/kit-with-planted-files.md.
    is_used: Annotated[
        bool,
        typer.Option("--used-kit", help="This hospital has used the kit before, as for a renewal."),
    ] = False,
) -> None:
    """On the node's machine: create a key and a request for a new or renewed certificate."""
    from splitledger.identity.credentials import Credentials
    from splitledger.identity.new_kits import require_as_provisioned, require_no_lost_secret

    config = load_kit(kit)
    out = out or Path(f"{config.name}.csr")
    if role_of(config.name) == "hospital":
        folder = RunFolder(node_file_in(kit).absolute().parent.parent)
        if not is_used:
            require_as_provisioned(folder, config.name)
        require_no_lost_secret(folder, config)
    own = Credentials(Path(config.credentials))
    content = own.request(config.name)
    if role_of(config.name) == "hospital":
        _mark(node_file_in(kit), config)
    write_whole(out, content)
    print(f"Send {out} to the operator. The file contains nothing secret.")
    print(
        "Tell the operator its fingerprint separately, for example by telephone: "
        f"{_fingerprint(content)}"
    )


def _mark(node_file: Path, config: NodeConfig) -> None:
    """Writes `own_mark` into a hospital's node file, unless that is managed by other means."""
    try:
        add_mark(node_file, config)
    except OSError as error:
        if error.errno not in (errno.EACCES, errno.EPERM, errno.EROFS, errno.EBUSY):
            raise BadInputError(
                f"{node_file}: `own_mark` cannot be written ({error.strerror}). Mend that, and "
                "give this command again with `--used-kit`."
            ) from None
        print(
            f"Warning: {node_file} is read-only, so it has no `own_mark`, and the hospital will "
            'not notice if the file is replaced. Add a first line `own_mark = "TEXT"`, with a '
            "random text that you tell nobody.",
            file=sys.stderr,
        )


@certificate.command()
def sign(
    root: Home,
    node: Node,
    request_file: Annotated[Path, typer.Argument(metavar="REQUEST.csr")],
    days: Annotated[
        int, typer.Option(min=1, max=3650, help="How many days the certificate is valid.")
    ] = 825,
    out: Out = None,
) -> None:
    """For the operator: sign the certificate request that a node has sent."""
    authorities, out = _authorities(RunFolder(root), node), out or Path(f"{node}.pem")
    hosts = [host for newest in authorities.issued(node)[-1:] for host in newest.hosts]
    content = request_file.read_bytes()
    signed = authorities.sign(node, content, hosts, days)
    write_whole(out, signed.pem)
    print(f"Signed a certificate for {node}, valid until {signed.expiry}.")
    print(f"If {node} confirms the fingerprint {_fingerprint(content)}, send it {out}.")
    if any(e.is_self_renewed and not e.has_expired for e in authorities.in_force()[node]):
        print(
            f"A holder of {node}'s key has renewed its certificate, and may be a thief. Once "
            f"{node} has installed this one, run `splitledger certificate revoke {root} {node} "
            "--keep-newest`."
        )


@certificate.command()
def renew(root: Home) -> None:
    """For the operator: sign the renewals that nodes have asked for. A console does this itself."""
    from splitledger.console.certificates import describe_disputes
    from splitledger.identity.certificates import Certificate
    from splitledger.jobs import commands, leaving, renewing

    if (folder := RunFolder(root)).is_on_one_machine:
        raise BadInputError(
            f"{root} was made by `splitledger run`, whose nodes ask for no renewals. Name the "
            "folder that was given to `provision` as `--dir`."
        )
    kit = leaving.kit_of(folder) if folder.node_file(OPERATOR).exists() else folder
    copy = commands.open_copy(kit.root, "operator", "renew certificates")
    renewals = asyncio.run(renewing.renew(copy))
    for signed in renewals.signed:
        print(f"Signed a certificate for {signed.name}, valid until {signed.expiry}.")
    problems = [
        f"{name} is not renewed, as {why}. If it is to stay, use `splitledger certificate sign`."
        for name, why in renewals.refused.items()
    ]
    if problems := [*describe_disputes(copy.kit), *problems]:
        raise FatalError("\n".join(problems))
    if not renewals.signed:
        own = Certificate.read(copy.credentials.certificate)
        print(f"Nothing was signed. This kit's certificate expires on {own.expiry}.")


@certificate.command()
def install(
    kit: Kit, certificate_file: Annotated[Path, typer.Argument(metavar="CERTIFICATE.pem")]
) -> None:
    """On the node's machine: install the signed certificate. The node can keep running."""
    from splitledger.identity.certificates import Certificate
    from splitledger.identity.credentials import Credentials

    config, signed = load_kit(kit), Certificate.read(certificate_file)
    if signed.name != config.name:
        raise BadInputError(
            f"{certificate_file} is the certificate of {signed.name}. Ask the operator for the "
            f"certificate of {config.name}."
        )
    Credentials(Path(config.credentials)).install(signed)
    print(f"{config.name} has a certificate that is valid until {signed.expiry}.")


@certificate.command()
def revoke(
    root: Home,
    node: Node,
    # Lets the node work on with its newest certificate. The gain was not measured. It is off
    # because a thief may hold that key too. Give it after a renewal, if only the old key may have
    # leaked. See journal/revocation.md.
    keep_newest: Annotated[
        bool, typer.Option("--keep-newest", help="Revoke only the node's older certificates.")
    ] = False,
) -> None:
    """For the operator: revoke a node's certificates and close its connections."""
    from splitledger.identity.certificates import utc_now
    from splitledger.identity.credentials import CORE_ROLES, Credentials
    from splitledger.jobs import commands, leaving
    from splitledger.jobs.switching.ordering import require_members_to_hear
    from splitledger.operations.operator import Operator
    from splitledger.operations.orders import is_at_rest
    from splitledger.protocol.machines import Machines

    def revoke_all(certificates: "list[Certificate]") -> tuple[dict[str, bool], dict[str, str]]:
        authorities.revoke(node, certificates)
        for kit in folder.kits():  # from which a lost machine is replaced
            if (own := Credentials(kit.credentials(kit.root.name))).core_revoked.exists():
                authorities.introduce(own)
        return asyncio.run(tell_servers())

    async def tell_servers() -> tuple[dict[str, bool], dict[str, str]]:
        """Returns which have stored the lists, and the addresses of those that have not left."""
        if is_at_rest(folder):
            return {}, {}
        may_be_served = not folder.is_on_one_machine
        if may_be_served and (heard := await commands.revoke(root, authorities.revoked())):
            return heard, commands.open_copy(root).servers
        with contextlib.closing(Operator(folder.node(OPERATOR))) as operator:
            await operator.finds_a_server()  # and so learns of the servers that were added
            heard = await operator.revoke(authorities.revoked())
            return heard, await operator.in_the_run(filter(heard.__getitem__, heard))

    authorities = _authorities(RunFolder(root), OPERATOR)  # an old copy may not know the node
    folder = leaving.kit_of(RunFolder(root))  # a later job may have only some of the servers
    root = folder.root
    if node == folder.node(OPERATOR).name and not keep_newest:
        raise BadInputError(
            f"That would lock {root} out of the run. Renew its certificate first, and then add "
            "`--keep-newest`."
        )
    has_none = f"{node} has no such certificate. See `splitledger certificate list {root}`."
    with authorities.changing:  # so that neither an older list nor a renewal overtakes this one
        issued = authorities.issued(node)
        if keep_newest and issued and issued[-1].is_self_renewed:
            raise BadInputError(
                f"{node}'s newest certificate was renewed with an older key, so a thief of that "
                f"key may hold it. Renew it with `splitledger certificate sign` first."
            )
        doomed = authorities.superseded(node) if keep_newest else issued
        if not doomed and folder.is_on_one_machine:
            raise BadInputError(has_none)
        has_heard, servers = revoke_all(doomed)
        # Only now is the queue up to date. To ask for it first would let a thief hold this up.
        more, unasked = _also_doomed(folder, node, authorities, keep_newest)
        if more:
            doomed += more
            has_heard, servers = revoke_all(more)
    if not doomed:
        raise BadInputError(
            f"{has_none} If this folder is an old copy that lacks the certificate, copy it from "
            f"the node to {folder.authorities}/issued/{node}.{len(authorities.issued(node))}.pem, "
            "and run this command again."
        )
    if not any(has_heard.values()):
        raise FatalError(
            f"The revocation is recorded in {folder.authorities}, but no trunk server has stored "
            f"it, so {node} is not shut out yet. Run this command again when a server is "
            "running and can write to its disk."
        )
    if has_heard.get(node) and not keep_newest:  # as no revoked server is ever dialled
        raise FatalError(
            f"{node} still answers, with a certificate that {folder.authorities} does not know, "
            f"so the folder may be an old copy. Copy that certificate to {folder.authorities}/"
            f"issued/{node}.{len(authorities.issued(node))}.pem, and run this command again."
        )
    machines = Machines.at(servers, folder.node(OPERATOR).zones)
    others = [server for server in servers if server != node]
    absent = [server for server in others if not has_heard.get(server)]
    # Servers on two machines can save steps by themselves, and a list in one zone can be lost.
    holders = servers.keys() & filter(has_heard.__getitem__, has_heard)
    if machines.count_machines(absent) > 1 or not machines.survive_a_loss(holders, among=others):
        raise FatalError(
            f"The revocation is recorded in {folder.authorities}, but {', '.join(absent)} did not "
            f"store it, so {node} may not be shut out yet. Run this command again when more "
            "servers answer, or when you have retired those that will never return."
        )
    newest = max([*issued, *doomed], key=lambda each: each.signed_at)
    if (
        unasked := [each for each in others if each in unasked]
    ) and newest.renews_from <= utc_now():
        raise FatalError(
            f"The revocation is recorded in {folder.authorities}, but {node} may have renewed its "
            f"certificate, and only {', '.join(unasked)} may know of that. Run this command again "
            "when all the servers answer, or when you have retired those that will never return."
        )
    if role_of(node) in CORE_ROLES and not folder.is_on_one_machine:
        asyncio.run(require_members_to_hear(commands.open_copy(root), node))
    print(f"Revoked {len(doomed)} certificate(s) of {node}.")
    if absent:
        print(
            f"{', '.join(absent)} did not answer, and will get the revocation from the other "
            "servers."
        )


@certificate.command("list")
def list_(root: Home) -> None:
    """For the operator: show when each node's certificate expires."""
    from splitledger.console.certificates import describe_holders

    print(*describe_holders(_authorities(RunFolder(root), OPERATOR)), sep="\n")


def _also_doomed(
    folder: RunFolder, node: str, authorities: "Authorities", keep_newest: bool
) -> "tuple[list[Certificate], list[str]]":
    """Returns the certificates that the folder lacks, and the servers that could not be asked.

    The folder may be an old copy, but the queue and the servers have seen later certificates.
    """
    from splitledger.jobs.commands import open_copy
    from splitledger.operations.operator import Operator
    from splitledger.protocol.messages import Revoked
    from splitledger.protocol.release import QUEUE
    from splitledger.storage.queue_log import loose_notices, notices_in

    async def ask_servers() -> dict[str, Revoked | None]:
        with contextlib.closing(Operator(folder.node(OPERATOR), QUEUE)) as operator:
            operator.network.learn(copy.servers)
            asking = (operator.ask(each, authorities.revoked(), Revoked) for each in copy.servers)
            return dict(zip(copy.servers, await asyncio.gather(*asking), strict=True))

    if folder.is_on_one_machine:
        return [], []
    copy = open_copy(folder.root)
    notices = *notices_in(copy.queue), *loose_notices(copy.kit.queue)
    signers = {each.certificate for each in notices if copy.queue.signer_of(each)}
    told, issued = asyncio.run(ask_servers()), authorities.issued(node)
    seen = signers.union(*(answer.certificates for answer in told.values() if answer))
    unasked = [server for server, answer in told.items() if not answer]
    # By serial number, as anybody can give a certificate a second valid signature.
    found = {each.serial: each for each in authorities.own_among(seen, node)}
    unknown = [found[serial] for serial in found.keys() - {each.serial for each in issued}]
    if not keep_newest:
        return unknown, unasked
    dated = sorted([*unknown, *issued[-1:]], key=lambda each: each.signed.not_valid_before_utc)
    older = (each for each in dated if each.signed.public_key() != dated[-1].signed.public_key())
    return [each for each in older if each.serial != copy.serial], unasked


def _authorities(folder: RunFolder, node: str) -> "Authorities":
    from splitledger.identity.authorities import Authorities

    if not folder.authorities.is_dir():
        raise BadInputError(
            f"{folder.root} has no certificate authorities. Name the folder that was given to "
            "`provision` as `--dir`."
        )
    authorities = Authorities(folder.authorities)
    if not authorities.issued(node) and not folder.kit(node).job_file.exists():
        raise BadInputError(
            f"{folder.root} has no node {node}. Add it to the alliance file, and run `splitledger "
            "provision` again."
        )
    return authorities


def _fingerprint(request: bytes) -> str:
    """Of the text alone, since mail may change the ends of lines."""
    from splitledger.protocol.steps import digest

    return digest(b"".join(request.split())).hex("-", 2)
