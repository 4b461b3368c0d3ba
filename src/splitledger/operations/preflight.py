"""Tries what a node will need, on its own machine, and says how to fix what is lacking.

A check returns what it found. It raises `DoubtError` if the node could run but someone should look,
and `BadInputError` or `FatalError` if it could not. One that rests on a failed check is skipped.
"""

import asyncio
import datetime
import functools
import math
import os
import shutil
import socket
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import psutil
from msgspec.structs import replace

from splitledger.config.files import read_toml
from splitledger.config.folder import RunFolder
from splitledger.config.job import Job
from splitledger.config.limits import Limits
from splitledger.config.node import NodeConfig, role_of, split_address
from splitledger.config.policy import Policy, why_unprotected
from splitledger.errors import BadInputError, FatalError
from splitledger.hospital.gate import Gate, accepts_pruning, kit_of
from splitledger.hospital.label_consent import label_refusal, require_whole_protection
from splitledger.identity.credentials import RENEW, Credentials
from splitledger.learning.network.user_code import code_digest
from splitledger.learning.numerics import slowness_of
from splitledger.learning.studies import Studies
from splitledger.ledger.member.etcd import find_etcd
from splitledger.operations import openssl, profiles
from splitledger.operations.probe import Probed, probe
from splitledger.protocol.disk_needs import spelt
from splitledger.protocol.entries import Begin
from splitledger.protocol.lease import is_tight, lease_for
from splitledger.protocol.models import ModelError, NonFiniteError
from splitledger.storage.files import is_in_use, make_folder, write_durably
from splitledger.storage.queue_log import has_a_queue
from splitledger.storage.room import LEAST_FREE_BYTES
from splitledger.system import extras
from splitledger.transport.trust import Trust

_SLOW_SYNC_S = 0.05
_WAITING_S = 0.2  # of a step: for its credit, the round trips, the disks and the ledger
_MOST_IN_FLIGHT = 8  # that has been shown to cost no accuracy

Verdict = Literal["ok", "warning", "failed", "skipped"]


class Result(NamedTuple):
    check: str
    verdict: Verdict
    words: str


class DoubtError(Exception):
    pass


class _Check(NamedTuple):
    run: Callable[[], str]
    roles: tuple[str, ...]
    rests_on: tuple[str, ...] = ()


def preflight(config: NodeConfig) -> Iterator[Result]:
    if (role := role_of(config.name)) != "operator":  # who needs no extra for these checks
        extras.require(role)
    failed: set[str] = set()
    for name, check in _Machine(config).checks().items():
        if role not in check.roles:
            continue
        try:
            if lacking := [each for each in check.rests_on if each in failed]:
                failed.add(name)
                yield Result(name, "skipped", f"fix the {lacking[0]} check first")
            else:
                yield Result(name, "ok", check.run())
        except DoubtError as doubt:
            yield Result(name, "warning", str(doubt))
        except (BadInputError, FatalError) as error:
            failed.add(name)
            yield Result(name, "failed", str(error))


class _Machine:
    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._credentials = Credentials(Path(config.credentials))
        self._job: Job = config.own_job()
        self._findings: int | None = None
        self._studies: Studies | None = None
        self._link_s = self._computing_s = 0.0  # of a step, as far as the checks have timed it
        self._sent_share = 1.0  # of the most that a step could send

    def checks(self) -> dict[str, _Check]:
        """In order. The policy comes before all that imports the network's code."""
        hospital, computing = ("hospital",), ("hospital", "trunk")
        nodes = (*computing, "ledger")
        return {
            "certificate": _Check(self._certificate, (*nodes, "operator")),
            "connections": _Check(self._connections, (*nodes, "operator"), ("certificate",)),
            "ports": _Check(self._ports, ("trunk", "ledger")),
            "etcd": _Check(lambda: str(find_etcd()), ("ledger",)),
            "openssl": _Check(_openssl, computing),
            "disk": _Check(self._disk, nodes),
            "mirror": _Check(self._mirror, hospital),
            "policy": _Check(self._policy, hospital),
            "limits": _Check(self._limits, hospital),
            "labels": _Check(self._labels, hospital),
            "data": _Check(self._data, hospital, ("policy",)),
            "network": _Check(self._network, computing, ("policy",)),
            "export": _Check(self._export, hospital, ("network",)),
            "processor": _Check(self._processor, ("trunk",)),
            "numerics": _Check(self._numerics, computing, ("connections", "network")),
            "link": _Check(self._link, hospital, ("connections", "network")),
            "room": _Check(self._room, computing, ("disk", "network")),
            "compute": _Check(self._compute, computing, ("data", "network")),
            "profile": _Check(self._profile, ("trunk",), ("compute",)),
            "lease": _Check(self._lease, computing, ("link", "compute")),
            "in_flight": _Check(self._in_flight, hospital, ("link", "compute")),
        }

    @functools.cached_property
    def _probed(self) -> Probed:
        return asyncio.run(probe(self._config))

    def _certificate(self) -> str:
        credentials, name = self._credentials, self._config.name
        own = credentials.require_valid(name)
        if obstacle := Trust(credentials).certificate_obstacle:
            raise BadInputError(f"The node would wait for {obstacle}.")
        if role_of(name) == "hospital":
            credentials.secret()
        if credentials.key.stat().st_mode & 0o007 and credentials.folder.stat().st_mode & 0o007:
            raise DoubtError(
                "Every user of this machine can read the private key. Run `chmod 700 "
                f"{credentials.folder}`."
            )
        if not os.access(credentials.folder, os.W_OK):
            raise DoubtError(f"Revocations are kept in {credentials.folder}. Make it writable.")
        if own.expires_soon:
            raise DoubtError(f"The certificate expires on {own.expiry}. {RENEW}.")
        return f"{name}, valid until {own.expiry}"

    def _connections(self) -> str:
        found = self._probed
        count = f"{len(found.reached)} of {len(found.reached) + len(found.failures)} nodes answer"
        if not found.failures:
            return count
        first = min(found.failures)
        words = f"{count}. {first}: {found.failures[first]}."
        if found.reached or self._config.listen:  # servers and members may start in any order
            raise DoubtError(words)
        raise BadInputError(words)

    def _ports(self) -> str:
        addresses = list(filter(None, (self._config.listen, self._config.listen_peer)))
        if self._is_running:
            return "in use by this node, which is running"
        for address in addresses:
            try:
                socket.create_server(split_address(address)).close()
            except OSError as error:
                raise BadInputError(
                    f"Cannot listen on {address}: {os.strerror(error.errno or 0)}. Stop the "
                    "program that uses the port, or change the port in the alliance file and "
                    "provision again."
                ) from None
        return f"{', '.join(addresses)} free"

    @functools.cached_property
    def _is_running(self) -> bool:
        """Under `serve` it may be in a later job, which has another state folder, or in none."""
        kit = RunFolder(Path(self._config.job).parent)
        try:
            return is_in_use(Path(self._config.state)) or is_in_use(kit.queue)
        except OSError:
            return False  # which the check of the disk will explain

    def _disk(self) -> str:
        state = Path(self._config.state)
        try:
            sync_s, free_bytes = _time_sync(make_folder(state)), shutil.disk_usage(state).free
        except OSError as error:
            raise BadInputError(
                f"{state}: {error.strerror}. Set `state` to a folder that this user can write to."
            ) from None
        words = f"{free_bytes / 2**30:,.0f} GiB free, and 1 MiB is synced in {sync_s * 1e3:.1f} ms"
        if self._is_running:
            raise DoubtError(
                f"{state} is in use by another process. Stop that process before you start the "
                "node."
            )
        if (kind := _file_system(state)).startswith(("tmpfs", "ramfs", "nfs", "cifs", "smb")):
            raise DoubtError(f"{state} is on {kind}. Set `state` to a folder on a local disk.")
        if free_bytes < LEAST_FREE_BYTES:
            raise DoubtError(f"{words}. A node waits while its disk is full, so free some space.")
        if sync_s > _SLOW_SYNC_S:
            raise DoubtError(f"{words}. Every step waits for a sync, so put `state` on an SSD.")
        return words

    def _mirror(self) -> str:
        disks, state = self._job.disks, Path(self._config.state)
        if not self._config.mirror:
            fix = "Set `mirror` in its node file to a folder on another disk."
            if accepts_pruning(self._config, self._job):
                raise DoubtError(
                    f"This job prunes the history that is needed to rebuild a lost disk. {fix}"
                )
            if disks.history_mib or disks.prune_unmirrored:
                raise DoubtError(f"The servers can prune only what is mirrored. {fix}")
            return "none: if the disk is lost, all of this hospital's steps are computed again"
        mirror = Path(self._config.mirror)
        try:
            sync_s = _time_sync(mirror)
        except OSError as error:
            raise BadInputError(
                f"{mirror}: {error.strerror}. Create that folder, or set `mirror` to another "
                "folder."
            ) from None
        if state.exists() and mirror.stat().st_dev == state.stat().st_dev:
            raise DoubtError(
                f"{mirror} is on the same disk as `state`. Put the mirror on another disk."
            )
        return f"{mirror}, where 1 MiB is synced in {sync_s * 1e3:.1f} ms"

    def _policy(self) -> str:
        # The job's own labels have a check to themselves.
        Gate(self._config, self._job).require(not label_refusal(self._job, self._config))
        words = f"allows this job, whose network is {code_digest(self._job.network)}"
        if doubt := (self._config.policy or Policy()).doubt_about_scores(self._job):
            raise DoubtError(f"{words}. {doubt}")
        return words

    def _limits(self) -> str:
        """Here the file is read as it is, although a running hospital keeps its last good one."""
        path = kit_of(self._config).read_from
        limits = (read_toml(Path(path), NodeConfig) if path else self._config).limits or Limits()
        if (back_s := limits.back_at_s(time.time())) is None:
            return f"works {limits}"
        return f"works {limits}. Its next hours begin on {limits.spelt(back_s)}"

    def _labels(self) -> str:
        if refusal := label_refusal(self._job, self._config):
            raise BadInputError(refusal)
        if self._credentials.is_of_a_trial():
            return "not protected from whoever made this kit for a trial, and so had its secret"
        if why_unprotected(self._job):
            return "not protected: a trunk server could read them, which this hospital accepts"
        return f"protected with epsilon {self._job.privacy.label_epsilon:g} for each finding"

    def _data(self) -> str:
        from splitledger.data.opening import as_trained, counted, open_held, warnings_of
        from splitledger.hospital.dropping import gather_lists
        from splitledger.learning.hospital import BottomAndHead
        from splitledger.learning.scores import coverage

        job, name, kept = self._job, self._config.name, self._credentials.studies
        has_secret = kept.exists() or self._credentials.secret_file.exists()  # a new kit has none
        secret = self._credentials.secret() if has_secret else b""
        queue = RunFolder(Path(self._config.job).parent).queue
        if self._credentials.job or has_a_queue(queue):  # it runs `serve`
            job = as_trained(job, self._credentials.folder)
        gather_lists(self._config)
        studies, fingerprint = open_held(job, name, secret, kept)
        self._job = job = counted(job, name, studies)
        self._findings = len(studies.findings)
        try:
            require_whole_protection(job, self._config, studies)
        except BadInputError as refusal:
            if not kept.exists():  # so it has never joined the job
                raise
            raise DoubtError(
                f"the hospital trains on only if the log shows its whole first epoch. {refusal}"
            ) from None
        if fingerprint and fingerprint.changes:
            heading = (
                "these studies have changed. The hospital will accept them as it starts, if the "
                "log shows that no saved step has read them."
            )
            raise DoubtError(fingerprint.listed(heading, fingerprint.changes))
        self._studies = studies  # only now, as no pass may read a study that has changed
        words = f"{job.studies_of(name):,} studies, {self._findings} findings"
        if fingerprint:
            model = BottomAndHead(job, name, secret, studies)
            words += f". Its {model.task.metric} will be {coverage(model.unlearned())}"
            if warnings := warnings_of(job, name, fingerprint.own):
                raise DoubtError("\n".join([f"{words}.", *warnings]))
        return words

    def _network(self) -> str:
        from splitledger.learning.network.building import network_of
        from splitledger.learning.trunk import sizes_of
        from splitledger.node.crashes import check_in_child
        from splitledger.trunk.process import check_budget

        check_in_child(self._job, self._findings, self._config.name, self._config.threads)
        if role_of(self._config.name) == "trunk":
            check_budget(self._job, Path(self._config.job), sizes_of(self._job))
        cut_format = network_of(self._job, self._findings).cut_format
        return f"{self._job.network.build}, whose activations travel as {cut_format}"

    def _room(self) -> str:
        from splitledger.operations.estimates import Estimate, check_history

        job, name, state = self._job, self._config.name, Path(self._config.state)
        check_history(job, Path(self._config.job))
        estimate = Estimate(job)
        if role_of(name) == "trunk":
            disk_bytes = estimate.server_room_bytes(is_pruned=False)
            limited = job if job.disks.history_mib else estimate.disk_needs.fitted.job
            least_bytes = Estimate(limited).server_room_bytes(is_pruned=True)
            memory_bytes = estimate.server_memory_bytes
        else:
            disk_bytes = least_bytes = estimate.hospital_disk_bytes(name)
            memory_bytes = estimate.hospital_memory_bytes
        words = (
            f"the node needs about {spelt(disk_bytes)} of disk and {spelt(memory_bytes)} of memory"
        )
        if least_bytes < disk_bytes:
            words += f" ({spelt(least_bytes)} of disk with `disks.history_mib` and mirrors)"
        if disk_bytes > (free_bytes := shutil.disk_usage(state).free):
            mirrors = ", or set `disks.history_mib` and give every hospital a mirror"
            mirrors *= least_bytes <= free_bytes
            raise DoubtError(
                f"{words}, but {state} has only {spelt(free_bytes)} free. Free some space{mirrors}."
            )
        if memory_bytes > (total_bytes := psutil.virtual_memory().total):
            raise DoubtError(
                f"{words}, but this machine has {spelt(total_bytes)}. Use a machine with more "
                "memory."
            )
        return words

    def _export(self) -> str:
        from splitledger.results.export import export_warning

        if warning := export_warning(self._job):
            raise DoubtError(warning)
        return "the model can be exported as a plain PyTorch program"

    def _processor(self) -> str:
        """Before the numerics are tried, which is itself slow on the wrong processor."""
        if slowness := slowness_of(kernels := self._job.numerics.trunk):
            raise DoubtError(slowness)
        return f"the processor can run {kernels} kernels"

    def _numerics(self) -> str:
        own = terms_of(self._config.name, self._job)
        numerics = own.trunk_numerics or own.numerics
        for terms in self._probed.terms.values():
            terms.require(own)
        if not self._probed.terms:
            raise DoubtError(
                f"{numerics}. No trunk server answers for this job, so this could not be compared "
                "with the servers."
            )
        return f"{numerics}, the same as at the trunk servers"

    def _link(self) -> str:
        from splitledger.learning.network.building import network_of

        job, name, bytes_per_s = self._job, self._config.name, self._probed.bytes_per_s
        if not self._probed.terms:
            raise DoubtError("No trunk server answers for this job, so the link was not timed.")
        if bytes_per_s is None:
            raise BadInputError(
                "The connection broke during the speed test. Check the VPN and its MTU."
            )
        cut = network_of(job).cut  # the probe has counted a byte once for going there and back
        upload_s = job.batch_studies(name, 0) * cut.activation_bytes / bytes_per_s / 2
        self._link_s = step_s = (1 + cut.has_gradient) * upload_s
        least = datetime.timedelta(seconds=round(job.steps_of(name) * upload_s))
        return (
            f"{16e-6 * bytes_per_s:,.0f} Mbit/s: one step's data takes {step_s:.2f} s to transfer, "
            f"and all steps take {least} or more"
        )

    def _compute(self) -> str:
        from splitledger.learning.hospital import BottomAndHead
        from splitledger.learning.network.building import network_of
        from splitledger.learning.stopwatch import time_step, time_trunk

        job, name = self._job, self._config.name
        try:
            if self._studies is None:
                took = time_trunk(job)
            else:  # any secret gives a bottom that takes as long
                took = time_step(job, BottomAndHead(job, name, bytes(32), self._studies))
                most_bytes = job.batch_studies(name, 0) * network_of(job).cut.activation_bytes
                self._sent_share = took.sent_bytes / most_bytes
        except (ModelError, NonFiniteError) as error:
            raise BadInputError(f"A test step failed ({error}). Fix the neural network.") from None
        self._computing_s = took.trunk_s + took.hospital_s
        words = f"on one core of this machine, a step takes {took.trunk_s:.2f} s in the trunk"
        own = f", and {took.hospital_s:.2f} s in the head and the bottom's backward pass"
        return words + own if took.hospital_s else words

    def _profile(self) -> str:
        return profiles.advice(self._job, self._computing_s)

    def _lease(self) -> str:
        lease_s, pass_s = self._job.lease_s, self._link_s + self._computing_s
        what = "a pass" if self._studies is not None else "a pass, without a hospital's link,"
        words = f"{what} takes about {pass_s:.2f} s"
        if lease_s is None:
            return (
                f"{words}. `lease_s` is not set, so each step's lease is set from the times of "
                "earlier steps"
            )
        words += f", and `lease_s` is {lease_s:g}"
        if not is_tight(lease_s, pass_s):
            return words
        raise (DoubtError if pass_s < lease_s else BadInputError)(
            f"{words}. Have the operator raise `lease_s` to {lease_for(pass_s)} or more in every "
            "kit, or remove the key."
        )

    def _in_flight(self) -> str:
        """A step's upload is the only part of it that keeps the uplink busy."""
        link_s, in_flight = self._sent_share * self._link_s, self._job.in_flight
        if not link_s:
            raise DoubtError(f"`in_flight` is {in_flight}, and the link was not timed.")
        needed = math.ceil((link_s + self._computing_s + _WAITING_S) / (link_s / 2))
        advised = min(needed, _MOST_IN_FLIGHT)
        if advised <= in_flight:
            return f"`in_flight` is {in_flight}, and {advised} is enough for this link"
        return (
            f"`in_flight` is {in_flight}. If this is the largest site and the servers have cores "
            f"to spare, {advised} would use more of its link"
        )


def _openssl() -> str:
    version = openssl.version_in_use()
    if not openssl.is_quick(version) and openssl.processor_would_gain():
        raise DoubtError(
            f"{version} does not use this processor's AVX-512, so TLS takes up to twice the "
            f"processor time. Run `{openssl.command()}` to install a newer OpenSSL."
        )
    if openssl.OwnCopy.of_this_python().is_installed:
        return f"{version}, splitledger's own copy. Keep it patched with `{openssl.command()}`"
    return f"{version}, the system's"


def _time_sync(folder: Path) -> float:
    def once(path: Path) -> float:
        began_s = time.monotonic()
        write_durably(path, content)
        return time.monotonic() - began_s

    content = os.urandom(1 << 20)
    with tempfile.TemporaryDirectory(dir=folder) as scratch:
        return statistics.median(once(Path(scratch, "trial")) for _ in range(7))


def _file_system(folder: Path) -> str:
    above = [
        disk for disk in psutil.disk_partitions(all=True) if folder.is_relative_to(disk.mountpoint)
    ]
    return max(reversed(above), key=lambda disk: len(disk.mountpoint)).fstype if above else ""


def terms_of(name: str, job: Job) -> Begin:
    """Returns the terms on which that node would compute, but for the trunk's first weights."""
    from splitledger.learning.terms import own_terms
    from splitledger.trunk.forks import ForkedTrunk

    if role_of(name) == "trunk":
        return replace(ForkedTrunk(job).terms(), trunk=b"")  # which a probe is not told
    return own_terms(job)
