"""An overview as Prometheus reads it. deploy/alerts.yml has rules for these."""

from splitledger.console.web.health import UNHEALTHY
from splitledger.console.web.overview import Overview
from splitledger.monitoring.metrics import Metrics


def exposition(overview: Overview, *beside: Overview) -> bytes:
    """Jobs that run side by side share their servers and members, so those are told of once."""
    metrics = Metrics("splitledger", run=overview.run)
    for job in overview, *beside:
        _progress(job, metrics.labelled(run=job.run))
        _hospitals(job, metrics.labelled(run=job.run))
    words = "1 if a hospital's latest job has failed, or no server says how later jobs stand"
    metrics.gauge("queue_needs_operator", words, overview.does_queue_need_operator)
    _servers(overview, metrics)
    for name in [each.name for each in overview.servers] + [m.name for m in overview.members]:
        words = "1 if the server or member is slow beside its peers"
        metrics.gauge("node_slow", words, name in overview.slow, node=name)
    for name in (each.name for each in overview.servers):
        words = "1 if the server is outvoted, or differs from another in its results"
        differs = any(name in job.doubts for job in (overview, *beside))
        metrics.gauge("server_differs", words, differs, server=name)
    for member in overview.members:
        if member.raft_role != "unknown":
            votes, leads, name = not member.trouble, member.raft_role == "leader", member.name
            metrics.gauge("ledger_member_voting", "1 if the member votes", votes, member=name)
            words = "1 if the member does not vote, and no other is the cause"
            is_failing = member in overview.failing_members
            metrics.gauge("ledger_member_failing", words, is_failing, member=name)
            metrics.gauge(
                "ledger_member_leading", "1 if the member is the leader", leads, member=name
            )
    return metrics.exposition()


def _progress(overview: Overview, metrics: Metrics) -> None:
    metrics.gauge(
        "look_timestamp_seconds", "When the console last polled the servers", overview.time
    )
    for phase in ("starting", "training", "paused", "closing", "finished", "ended"):
        metrics.gauge("phase", "1 for the run's phase", overview.phase == phase, phase=phase)
    metrics.gauge("job_steps", "Steps in the job", overview.total)
    metrics.counter("saved_steps", "Steps saved", overview.saved)
    for reason, count in overview.reasons.items():
        metrics.counter("refused_steps", "Steps refused", count, reason=reason)
    metrics.counter("log_entries", "Final entries in the log", overview.position)
    metrics.counter("rounds", "Versions of the trunk", overview.version)
    words = "1 if every hospital that has steps left is outside its hours"
    metrics.gauge("outside_hours", words, overview.awaits_only_hours)
    resting = {each.name for each in overview.resting}
    pending = sum(bool({*each.awaited} - resting) for each in overview.snapshots)
    words = "Snapshots that lack a part, unless its hospital is outside its hours"
    metrics.gauge("pending_snapshots", words, 0 if overview.is_over else pending)


def _hospitals(overview: Overview, metrics: Metrics) -> None:
    for each in overview.hospitals:
        if each.health == "retired":
            continue
        name, is_failing = each.name, each.health in UNHEALTHY or each.health == "awaited"
        metrics.gauge(
            "hospital_job_steps", "The hospital's steps in the job", each.total, hospital=name
        )
        metrics.counter(
            "hospital_saved_steps", "The hospital's saved steps", each.saved, hospital=name
        )
        metrics.counter(
            "hospital_refused_steps", "The hospital's refused steps", each.refused, hospital=name
        )
        words = "1 if the hospital should be saving steps, and is not"
        metrics.gauge("hospital_not_saving", words, is_failing, hospital=name)
        for purpose, size in (each.sent_bytes or {}).items():
            words = "What the hospital has sent, if its egress record is on this machine"
            metrics.counter("hospital_sent_bytes", words, size, hospital=name, purpose=purpose)
        words = "When the hospital's hours begin, or 0 within them"
        metrics.gauge("hospital_back_timestamp_seconds", words, each.back_at or 0, hospital=name)
        if each.saved_at is not None:
            words = "When the hospital's last saved step was seen"
            metrics.gauge("hospital_saved_timestamp_seconds", words, each.saved_at, hospital=name)
        if each.score is not None:
            gauge = f"hospital_{overview.metric.lower()}"
            metrics.gauge(
                gauge, "The held-out score that the hospital shares", each.score, hospital=name
            )


def _servers(overview: Overview, metrics: Metrics) -> None:
    metrics.gauge("trunk_budget_bytes", "Each server's memory for steps", overview.budget_bytes)
    for server in overview.servers:
        name, vitals = server.name, server.vitals
        is_known = server.is_needed or server.answers is not None
        if is_known and server.stage in ("serving", "draining"):
            metrics.gauge(
                "trunk_ready", "1 if the server accepts steps", not server.trouble, server=name
            )
            words = "1 if the server accepts no steps, and the ledger is not the cause"
            metrics.gauge("trunk_failing", words, server in overview.failing_servers, server=name)
        if vitals and (disk := vitals.disk):
            metrics.gauge(
                "trunk_disk_free_bytes",
                "Free space on the server's disk",
                disk.free_bytes,
                server=name,
            )
        if vitals:
            metrics.gauge(
                "trunk_held_bytes", "Memory in use for steps", vitals.held_bytes, server=name
            )
            metrics.gauge(
                "trunk_load", "Steps running or waiting, per credit", vitals.load, server=name
            )
