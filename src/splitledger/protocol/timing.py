"""How long things may take, and how often they are done. None of it bears on safety."""

# Connections.
KEEPALIVE_S = 0.25  # both ends of a conversation show that they are alive this often
DEAF_S = 0.75  # an end that has heard nothing for this long stops, so a one-way cut shows at both
SILENCE_S = 2.0  # whoever dialled gives up on a peer that has shown nothing for this long
SERVER_SILENCE_S = 30.0  # whoever answered is more patient: leases and the budget do the hurrying

# The coordinator and the other servers.
HEARTBEAT_S = 0.25  # each hears from the other at least this often
LIVE_S = 1.25  # and takes it for failed when it has not for this long
CANDIDATES_APART_S = 0.25  # servers stand for election one after another
COMMIT_S_A_SERVER = 0.002  # the more servers a write wakes, the longer a group commit collects
LONGEST_COMMIT_S = 0.04
PROPOSE_AGAIN_S = 0.4  # if an entry that was handed to the coordinator is not in the log by then
ROUND_S = 2.5  # a coordinator that takes longer over a small trunk's round asks to be replaced
SLOW_S = 1.0  # a server that takes this long over a replica is suspected
SUSPECT_S = 10.0  # and for this long asked last
ABSENT_S = 60.0  # after this long, a failed server's replicas are made again elsewhere

# Steps.
LONGEST_SPACING_S = 2.0  # no site is held back for longer between two steps, however small it is
OVERDUE_S = 1.0  # no step is overdue sooner, however quick most are
LONGEST_ASK_S = 30.0  # a step that has had no credit by then asks again
RECLAIM_S = 0.8  # a hospital that keeps a pass waiting this long loses memory that others need
