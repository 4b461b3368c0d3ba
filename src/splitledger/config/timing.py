"""Every timeout and period of a node. None of them bears on safety.

Those that depend on the network are a job's `[timing]`, which a node adopts when it starts. The
others are fixed. `Timing` checks that all of them fit together.
"""

from typing import Annotated

from msgspec import Meta

from splitledger.config.files import Section

# Waiting for what gives no signal.
RETRY_AT_ONCE_S = 0.01  # only so that a loop does not hold the processor
RETRY_SOON_S = 0.05  # on a step's path
RETRY_S = 0.1
RETRY_REJECTED_S = 1.0  # after a server has rejected this node's certificate
LOOK_S = 0.5  # at what changes seldom

# A node between jobs: see `transport/resting.py`.
REST_AFTER_S = 30.0
REST_TICK_S = 2.5  # just over `CORE_REVOCATIONS_EVERY_S`, so a revocation travels as fast

# A state folder, and a disk that is filling.
FOLDER_LOCK_S = 2.0  # for the process that had the folder to end
ROOM_EVERY_S = 10.0
ROOM_NOTICE_S = 7200.0  # a node warns this long before it expects its disk to be full

# Connections.
KEEPALIVE_S = 0.25  # both ends of a conversation show that they are alive this often
SERVER_SILENCE_S = 30.0  # whoever answered is patient: leases and the budget do the hurrying
LONGEST_SILENCE_S = SERVER_SILENCE_S / 2  # that a job may set for whoever dials
REUSE_S = SERVER_SILENCE_S - 5  # so that the other end never drops a connection as we take it
POOL_IDLE_S = REUSE_S - 5  # after which a hospital closes its lanes, well before the server would
HANDSHAKE_S = 10.0
HANDSHAKES_OWED_S = 2.0  # an address may use this many seconds' share of failed handshakes at once
LINGER_S = 0.5  # closed at once, a rejected caller's connection would be reset before it read why
REJECTIONS_EVERY_S = 60.0  # the same rejection is logged no more often
NAME_FRESH_S = 5.0  # a host that has moved is found again after this long
CORE_REVOCATIONS_EVERY_S = 2.0
HOSPITAL_REVOCATIONS_EVERY_S = 10.0
REVOCATIONS_RETRY_S = 1.0  # after a server has not answered
REVOCATIONS_DELAY_S = 0.1  # so that asking over and over cannot keep a server busy
EXPIRY_WARNING_EVERY_S = 3600.0
FIRST_RENEWAL_S = 2.0  # a node asks again for a renewal, and a console signs again, after this long
RENEWALS_EVERY_S = 600.0  # that pause doubles up to this

# Steps.
USUAL_LEASE_S = 10  # a measured lease is no shorter, and every site may keep memory this long
FIRST_LEASE_S = 300  # until a hospital has timed a step
LONGEST_LEASE_S = 3600  # unless the job sets a longer one
LONGEST_SPACING_S = 2.0  # for which a small site is held back between steps, unless steps are slow
LATE_S = 1.5  # a site that has started no step for so long goes first, unless it is very small
GUESSED_STEP_S = 0.33  # how long a step holds its credit, until a coordinator has timed one
LONGEST_BACKLOG_S = 2.0  # of a site's uploads, behind which a further step of it gets no credit
LONGEST_ASK_S = 30.0  # a step that has had no credit by then asks again
MEMORY_WAIT_S = 5.0  # a pass waits this long for memory, or a lease if that is longer
PLANNED_S = 1.0  # within which what a server has seen is in the plan. Homes change no more often.

# Hospitals.
LONGEST_CONVERSATION_S = 60.0  # beyond two leases: one to wait for memory, and one to use it
TOO_SLOW_AT_FIRST_S = 45.0  # a hospital whose passes are too slow for the lease stops after this
TOO_SLOW_LATER_S = 3600.0  # or after this, if they have been quick enough before
FOLLOW_APART_S = 0.005  # however fast a server answers, it is asked for news no more often
NO_NEWS_S = 1.0  # a hospital is told that nothing has happened after this long
HERE_S = 1.5  # and counts as being at that server for this long
SEEN_S = 3.0  # or this long for the console, so that no call falls between two of its looks
AVOID_S = 3.0  # it avoids a server that has failed it until the others have noticed too
SLOW_PATH_S = 60.0  # and one whose path was slow, for this long
FEWER_LANES_S = 600.0  # after it could not open a lane, as a proxy may limit its connections
STRANDED_S = 10.0  # it repeats a server's word that a machine is missing for this long
ANSWER_S = 1.0  # for an entry to be read back, or a server to catch up with its caller
WARM_PAYLOAD_S = 2.0  # one that takes so long has shown its link's speed, even on a new connection
LONGEST_QUEUE_S = 10.0  # that a step's keepalives are allowed on a thin link, beyond `silence_s`
SETTLING_FIRST_S = 10.0  # its final score makes way for so long at most, while others still settle
METRICS_EVERY_S = 10.0
MIRROR_EVERY_S = 4.0  # about this much of its training is computed again after a lost disk
PROGRESS_EVERY_S = 5.0  # of a rebuild

# The coordinator and the other servers.
HEARTBEAT_S = 0.25  # each hears from the other at least this often
GRACE_S = 3 * HEARTBEAT_S  # a server that is unheard, or behind the log, then takes no more work
CANDIDATES_APART_S = 0.25  # servers stand for election one after another
FEW_STEPS = 8  # while no more run, nothing is gathered: no report or entry waits for others
COMMIT_S_A_SERVER = 0.00025  # the more servers a write wakes, the further apart writes are
LONGEST_COMMIT_S = 0.064
REPORT_S_A_SERVER = 0.0005  # under load, so that the coordinator hears 2,000 a second at most
PROPOSE_AGAIN_S = 0.4  # if an entry that was handed to the coordinator is not in the log by then
ROUND_S = 2.5  # a coordinator that takes longer over a small trunk's round asks to be replaced
REMAKE_S = 60.0  # that a server spends on one hospital's old version, at first, before the next's
SLOW_S = 1.0  # a server that takes this long over a replica is suspected
SUSPECT_S = 10.0  # and for this long asked last
ABSENT_S = 60.0  # after this long, a failed server's replicas are made again elsewhere
REPAIR_S = 0.5
CENSUS_S = 30.0  # the coordinator counts the copies of everything at least this often
SCRUB_S = 3600.0
BAD_SECTOR_S = 60.0  # a page that fails so long, while the others read well, is damaged
READING_PATIENCE_S = 5.0  # a count waits so long for a server to read all its files
READING_COUNTS_S = 600.0  # and a reading that takes longer answers for at most so long afterwards

# Servers and members that are slow beside their peers: see `protocol/stragglers.py`.
PULSE_S = 0.125  # a node notes this often how late it wakes
LEAST_DELAY_S = 0.08  # in waking or writing. A shorter one never makes a node slow.
LEAST_TRANSFER_S = 0.6  # likewise, for a blob of up to 8 MiB
DELAYS_FRESH_S = 1.0  # what a node has said of its delays counts for this long
STRAGGLING_S = 1.5  # a node must seem slow for this long, or for a step if that is longer
RECOVERING_S = 3.0  # and then quick for this long, which doubles with each relapse
RELAPSE_S = 20.0  # it is a relapse if the node is slow again so soon
PARDON_S = 60.0  # a slow server works again for this long, if a hospital reaches no other

# A server and the ledger.
FLUSH_S = 0.5  # the longest that a server leaves an entry unwritten, if nobody waits for it
QUIET_LOG_S = 0.75  # when the log is quiet this long, a server writes to it to prove that it can
HEDGE_S = 0.4  # a write that is not answered by then is late, and may go to another member too
GIVE_UP_S = 5.0  # on a call to etcd
WATCH_STUCK_S = 0.5  # how long a watch may keep us waiting for a position that exists
WATCH_QUIET_S = 1.5  # how long a watch may be silent before we find out whether the log is
TRIM_EVERY_S = 5.0

# The ledger's members.
MEMBER_RETRY_S = 0.2
MEMBER_ANSWER_S = 1.0  # for a waiting member, beyond twice what its last answer took
MEMBER_WRITE_S = 1.5
MEMBER_PATIENCE_S = 4.0  # with an etcd that does not commit. It grows with each that never votes.
LONGEST_MEMBER_PATIENCE_S = 32.0
LOG_TRANSFER_S = 20.0  # it doubles each time that it is too short
BOOTSTRAP_APART_S = 2.0  # a member leaves the bootstrap this long to each whose name comes earlier
ETCDS_APART_S = 0.15  # those of a new cluster start one after another
REVOKING_APART_S = 8.0  # members start afresh one after another, so that three are always voting
CHECK_IN_EVERY_S = 2.0  # a member tells a server what it waits for
NOTE_REACHED_EVERY_S = 5.0
CHECK_OWN_LOG_EVERY_S = 30.0
CHECK_OWN_LOG_AT_REST_S = 600.0  # as it then gains only probes, which make the check dearer

# The queue of jobs.
QUEUE_HOLD_S = 15.0  # a node is told that the queue has not changed after this long
QUEUE_GOSSIP_S = 1.0  # a trunk server asks another how far it has read the queue this often
DISK_TRIED_S = 5.0  # a trunk server's `serve` tries its disk this often
QUEUE_LOOK_S = 0.25
QUEUE_PATIENCE_S = 20.0  # a command waits this long for the ledger to show or change the queue
OPENING_S = 120.0  # for a server to start a closed job again
CLOSED_BUILD_S = 20.0  # if its network takes longer to build, the server keeps the job meanwhile
CLOSED_WRITE_S = 20.0  # if its disk takes no write for this long, it turns callers away
PLACE_S = 30.0  # a closed job that is open makes way after this long, if another is waiting
CLOSED_IDLE_S = 60.0  # a closed job's process ends when nobody has asked for it this long
CLOSED_FOR_PEERS_S = 5.0  # or after this, if only other servers have asked for it
SCORING_S = 120.0  # a finished job waits this long for its hospitals' scores before the next begins
STOPPING_S = 30.0  # a cancelled job has this long for each of its final snapshot, scores and end
REFILL_AFTER_S = 10.0  # a node lets the running job start before it sees to those that have ended
ENDED_SCRUB_S = 86_400.0  # and reads all that it keeps of them this often
REFILL_TURN_S = 30.0  # one that it cannot refill makes way for another, at first after this long
AWAY_S = 30.0  # a job whose hospitals are so late in asking about the queue lets another job run
STUCK_S = 3.0  # a job that cannot go on fails after this long
FAILING_APART_S = 30.0  # a job that fails at a node is started there again this often
HEALTHY_AFTER_S = 30.0  # and stops counting as failing after this long, once a step is saved
FAILED_APART_S = 600.0  # one that has ended is tried again only this often

# The later releases that a site has installed.
PROGRAMS_EVERY_S = 2.0  # a node looks into their folder
REHEARSE_EVERY_S = 86_400.0  # and tries one again that has passed, although nothing has changed

# An operator.
ORDER_PATIENCE_S = 60.0
MIRRORS_PATIENCE_S = 20.0  # `prune` waits so long for the hospitals to mirror its snapshot
LOSS_NOTICED_S = 40.0  # `recover` waits this long for a node to say that the ledger is lost

Seconds = Annotated[float, Meta(gt=0, le=3600)]


class Timing(Section, frozen=True, kw_only=True):
    silence_s: Seconds = 2.0
    """A node gives up on a server that has been silent for this long."""

    failover_s: Seconds = 1.25
    """The servers replace a coordinator that has been silent for this long."""

    reclaim_s: Seconds = 0.8
    """A server may give a step's memory to another hospital after this much silence. The default
    grows for a slow network."""

    election_s: Seconds = 0.7
    """The ledger members elect a new leader after one to two times this long."""

    def __post_init__(self) -> None:
        bounds_s = {
            "silence_s": (4 * KEEPALIVE_S, LONGEST_SILENCE_S),
            "failover_s": (3 * HEARTBEAT_S, ABSENT_S / 4),
            "reclaim_s": (2 * KEEPALIVE_S, SERVER_SILENCE_S),
            # Five of etcd's heartbeats. An election must end before servers lose touch with it.
            "election_s": (0.5, min(MEMBER_PATIENCE_S, self.out_of_touch_s) / 2),
        }
        for key, (least_s, most_s) in bounds_s.items():
            if not least_s <= getattr(self, key) <= most_s:
                raise ValueError(
                    f"`timing.{key}` does not fit the other timeouts. Set it between {least_s:g} "
                    f"and {most_s:g} seconds."
                )

    @property
    def deaf_s(self) -> float:
        """An end that hears nothing stops its keepalives, so that a one-way cut shows at both."""
        return max(3 * KEEPALIVE_S, 0.375 * self.silence_s)

    @property
    def out_of_touch_s(self) -> float:
        """With the ledger or a coordinator. A server outlasts a failover, then takes no work."""
        return 2 * self.failover_s


_adopted = Timing()


def adopt(of_the_job: Timing) -> None:
    """For the whole process, which is one node of one run."""
    global _adopted
    _adopted = of_the_job


def timing() -> Timing:
    return _adopted
