/* The ledger's supervisor (src/splitledger/ledger/member/supervisor.py and rules.py), in front of a
 * small Raft.
 *
 * Three members agree on one entry, which two trunk servers read. Any member may crash at any
 * time, any number of times. Member 0 may lose its disk once, to an empty or an earlier one, and
 * server 0 may lose its archive. A pause or a partition is a member that takes no step.
 *
 * An operator may be asking to retire server 1 at any time. A bootstrap that relies on that retires
 * it, and its disk is then the one that is lost.
 *
 * A vote or an acknowledgement takes effect at the candidate or leader as it is given, and the
 * receiver may act on it at any later time. That covers a paused leader that counts a message
 * whose sender has since forgotten it.
 *
 * Checked: no two servers ever read different entries, and an entry that was replicated is never
 * replaced or left out of a new cluster.
 *
 * BUG_* plant a bug, and must fail. The three that set OLD_DISKS are other supervisors, which let a
 * member vote on the disk that it finds. They must pass with SOUND_DISKS, as Raft does.
 */

#if defined(BUG_NO_SUPERVISOR) || defined(BUG_FORGOTTEN_ACKNOWLEDGEMENT) || defined(BUG_FORGOTTEN_VOTE)
#define OLD_DISKS
#endif

#ifndef LATER_TERMS
#define LATER_TERMS 1 /* elections in each cluster but the first, which has two */
#endif
#if defined(OLD_DISKS) || defined(BUG_BOOTSTRAPS_ALONE)
#define ENOUGH_TO_ASK 1
#else
#define ENOUGH_TO_ASK 2
#endif
#define CLUSTERS 3
#define NOTHING 0 /* the entries that compete are 1 and 2 */
#define SILENT 3  /* a server that has not reported */

typedef Disk { byte cluster; byte term; byte entry; byte entry_term }

Disk disk[3], backup;
bool running[3], leads[3];
byte clusters = 1, parent[CLUSTERS + 1], generation[CLUSTERS + 1]; /* cluster 0 is a blank disk */
bool proposed, backed_up, ledger_disk_lost, trunk_disk_lost, retired;

byte on_its_way[2], seen[2], replicated;

bool waiting[3]; /* has had no etcd running since the servers began to report */
byte said[2] = SILENT;

#define MAY_FOLLOW(f, l) (leads[l] && running[f] && disk[f].cluster == disk[l].cluster \
                          && disk[f].term <= disk[l].term)
#define AS_RECENT(a, b) (disk[a].entry_term >= disk[b].entry_term)

inline copy(to, from) {
  to.cluster = from.cluster; to.term = from.term;
  to.entry = from.entry; to.entry_term = from.entry_term
}

inline forget_high_water_marks() {
  waiting[0] = 0; waiting[1] = 0; waiting[2] = 0; said[0] = SILENT; said[1] = SILENT
}

/* Raft. */

#define NEXT_TERM(l, f) (1 + (disk[l].term > disk[f].term -> disk[l].term : disk[f].term))

inline elect(l, f, proposal) {
  d_step {
    running[l] && running[f] && disk[l].cluster == disk[f].cluster && AS_RECENT(l, f) &&
      NEXT_TERM(l, f) <= (disk[l].cluster == 1 -> 2 : LATER_TERMS) && proposal <= proposed + 1 ->
    disk[l].term = NEXT_TERM(l, f); disk[f].term = disk[l].term; leads[l] = 1; leads[f] = 0;
    disk[l].entry = (disk[l].entry -> disk[l].entry : proposal);
    disk[l].entry_term = disk[l].term;
    proposed = 1 /* by symmetry, the first entry to be proposed is 1 */
  }
}

inline commit(l, f) { copy(disk[f], disk[l]); leads[f] = 0 }

/* A server believes a member only after a write that began since its last fence. */
inline commit_and_send(l, f, s) {
  d_step { MAY_FOLLOW(f, l) -> commit(l, f); on_its_way[s] = (seen[s] -> NOTHING : disk[l].entry) }
}

inline raft(l, f) {
  if
  :: elect(l, f, 1) :: elect(l, f, 2)
  :: commit_and_send(l, f, 0) :: commit_and_send(l, f, 1)
#ifndef OLD_DISKS
  /* The third member joins, under a new identity. */
  :: d_step {
       MAY_FOLLOW(f, l) && !running[3 - l - f] ->
       commit(l, f); copy(disk[3 - l - f], disk[l]); running[3 - l - f] = 1; forget_high_water_marks()
     }
#endif
  fi
}

/* Trunk servers. */

inline server(s) {
  if
  :: d_step {
       on_its_way[s] && !(s == 1 && retired) ->
       seen[s] = on_its_way[s]; on_its_way[s] = NOTHING;
       assert(seen[1 - s] == NOTHING || seen[1 - s] == seen[s]);
       assert(replicated == NOTHING || replicated == seen[s]);
       replicated = (seen[1 - s] || retired -> seen[s] : replicated)
     }
  :: d_step {
       (waiting[0] || waiting[1] || waiting[2]) && said[s] == SILENT && !(s == 1 && retired) ->
       said[s] = seen[s];
#if !defined(BUG_NO_FENCE) && !defined(BUG_FORGOTTEN_ACKNOWLEDGEMENT)
       on_its_way[s] = NOTHING
#endif
     }
  :: d_step {
       s == 0 && !trunk_disk_lost && seen[s] -> trunk_disk_lost = 1; seen[s] = NOTHING
     }
  fi
}

/* The supervisor. */

#ifdef BUG_POSITION_IS_ENOUGH
#define HOLDS(m, s) (said[s] == SILENT || said[s] == NOTHING || disk[m].entry)
#else
#define HOLDS(m, s) (said[s] == SILENT || said[s] == NOTHING || said[s] == disk[m].entry)
#endif
#define COMPLETE(m) (waiting[m] && HOLDS(m, 0) && HOLDS(m, 1))
#define HEARD ((said[0] != SILENT) + (said[1] != SILENT))
#define HERE (waiting[0] + waiting[1] + waiting[2])

#define DESCENDS(a, b) (b == 0 || a == b || parent[a] == b || parent[parent[a]] == b)
#define OUTRANKS(m, o) (generation[disk[m].cluster] > generation[disk[o].cluster] \
                        || generation[disk[m].cluster] == generation[disk[o].cluster] && AS_RECENT(m, o))
#if defined(BUG_RIVALS_IGNORED)
#define BEATS(m, o) OUTRANKS(m, o)
#elif defined(BUG_ANY_COPY)
#define BEATS(m, o) true
#else
#define BEATS(m, o) (OUTRANKS(m, o) && DESCENDS(disk[m].cluster, disk[o].cluster))
#endif

#ifdef BUG_ONE_SERVER_IS_ENOUGH
#define EVERY_SERVER (HEARD >= 1)
#else
#define EVERY_SERVER (HEARD + retired == 2)
#endif
#define BY_ORDER (said[0] != SILENT && said[1] == SILENT && !trunk_disk_lost)
#define EVERY_MEMBER(m) (HERE == 3 && HEARD >= 1 && BEATS(m, 0) && BEATS(m, 1) && BEATS(m, 2))

#define READ_BY(s) (said[s] == SILENT -> NOTHING : said[s])
#ifdef BUG_REBUILDS_FROM_ANY_SERVER
#define FURTHEST READ_BY(0)
#else
#define FURTHEST (READ_BY(0) -> READ_BY(0) : READ_BY(1))
#endif

#ifdef BUG_BOOTSTRAPS_ALONE
#define MAY_START(m) true /* the others are stopped only once the copy has been chosen */
#else
#define MAY_START(m) waiting[m]
#endif

inline start_in_new_cluster(m) {
  disk[m].cluster = clusters; disk[m].term = 0; disk[m].entry = carried; disk[m].entry_term = 0;
  running[m] = 1; leads[m] = 0
}

/* Members a and b bootstrap a cluster from m's disk, or, if that lacks what a server has read, from
 * the server's. A third that takes part is the same as one that joins. */
inline found(m, a, b) {
  d_step {
    clusters < CLUSTERS && MAY_START(a) && MAY_START(b) &&
      (COMPLETE(m) && (EVERY_SERVER || EVERY_MEMBER(m) || BY_ORDER) ||
       waiting[m] && !COMPLETE(m) && (EVERY_SERVER || BY_ORDER)) ->
    carried = (COMPLETE(m) -> disk[m].entry : FURTHEST);
#ifndef BUG_ORDER_NEVER_LOGGED
    if
    :: BY_ORDER && !(COMPLETE(m) && EVERY_MEMBER(m)) ->
       retired = 1; trunk_disk_lost = 1; seen[1] = NOTHING; on_its_way[1] = NOTHING
    :: else
    fi;
#endif
    assert(replicated == NOTHING || replicated == carried);
    clusters++; parent[clusters] = disk[m].cluster; generation[clusters] = generation[disk[m].cluster] + 1;
    start_in_new_cluster(a); start_in_new_cluster(b);
    carried = NOTHING; forget_high_water_marks()
  }
}

inline member(m) {
  if
  :: d_step {
       running[m] -> running[m] = 0; leads[m] = 0;
#ifndef OLD_DISKS
       disk[m].term = 0 /* its votes will never be looked at again */
#endif
     }
#if defined(BUG_NO_SUPERVISOR)
  :: d_step { !running[m] -> running[m] = 1; forget_high_water_marks() }
#elif defined(OLD_DISKS)
  :: d_step { COMPLETE(m) && EVERY_SERVER -> running[m] = 1; forget_high_water_marks() }
#else
  :: found(m, 0, 1) :: found(m, 0, 2) :: found(m, 1, 2)
#endif
  fi
}

inline lose_disk() {
  if
  :: d_step { !ledger_disk_lost && !backed_up -> copy(backup, disk[0]); backed_up = 1 }
  :: d_step {
       !ledger_disk_lost && !running[0] ->
       copy(disk[0], backup); /* blank, unless it was backed up */
#ifdef OLD_DISKS
       disk[0].cluster = 1;
#endif
       backup.cluster = 0; backup.term = 0; backup.entry = 0; backup.entry_term = 0;
       backed_up = 0; ledger_disk_lost = 1; forget_high_water_marks()
     }
  fi
}

active proctype world() {
  byte carried;
  d_step {
    disk[0].cluster = 1; disk[1].cluster = 1; disk[2].cluster = 1; generation[1] = 1;
    running[0] = 1; running[1] = 1; running[2] = 1
  }
end:
  do
  :: raft(0, 1) :: raft(0, 2) :: raft(1, 0) :: raft(1, 2) :: raft(2, 0) :: raft(2, 1)
  :: member(0) :: member(1) :: member(2)
  :: server(0) :: server(1)
  :: d_step { /* the members that are waiting begin to gather high-water marks */
       !running[0] + !running[1] + !running[2] >= ENOUGH_TO_ASK ->
       forget_high_water_marks();
       waiting[0] = !running[0]; waiting[1] = !running[1]; waiting[2] = !running[2]
     }
#ifndef SOUND_DISKS
  :: lose_disk()
#endif
  od
}
