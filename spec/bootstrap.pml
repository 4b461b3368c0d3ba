/* The ledger's bootstrap (ledger/member/rules.py), in front of a Raft that agrees on one entry.
 *
 * No etcd ever forgets, since each begins on an empty folder under an ID of its own. So Raft itself is
 * taken on trust here, and an election is one step. member_ids.pml shows that a majority is three.
 *
 * Any member may stop at any time. One member at a time may lose its disk, which comes back empty or
 * as it was at some earlier moment, however long ago. An acknowledgement counts even after its
 * sender has stopped. A bootstrap is a choice, which each guest then accepts or not, at any time.
 *
 * With SHARED_ZONE, members 0 and 1 may lose their disks together. A member that has lost its disk
 * has not voted since its process started, so `lost` stands for the members that the code doubts.
 * The code also doubts a member that has only restarted, which can only make a bootstrap wait.
 * A process that is older than the ledger's generation has never stopped here, and is not doubted.
 *
 * Checked: one entry at most is ever committed, and no bootstrap could leave it out.
 */

#ifdef BUG_THREE_MEMBERS
#define MEMBERS 3
#define QUORUM 2
#else
#define MEMBERS 4
#define QUORUM 3
#endif
#ifdef BUG_TWO_DISKS_ARE_READ
#define DISKS_READ 2
#else
#define DISKS_READ QUORUM
#endif
#ifdef BUG_ZONE_IS_TRUSTED
#define SHARED_ZONE
#endif
/* Two searches, as one with both would be too large. Clusters are numbered from 1. */
#if defined(THREE_CLUSTERS) || defined(BUG_EPOCH_NOT_NOTED)
#define CLUSTERS 3
#define TERMS(c) 1
#else
#define CLUSTERS 2
#define TERMS(c) (c == 1 -> 2 : 1)
#endif

typedef Disk { byte copy_epoch; byte term; byte entry; byte epoch }; /* entry: 0, or one of 1 and 2 */
Disk disk[MEMBERS], image; /* the image is of member 0 */
byte runs[MEMBERS];    /* the cluster of its etcd, or 0 */
byte invited[MEMBERS]; /* the set of clusters to which it is invited, under its present nonce */
byte lost, wrote;      /* sets of members: whose disk is lost, and whose present etcd has a log */

/* Of each cluster: what it was bootstrapped with, and what its present leader has proposed. */
byte epoch[CLUSTERS + 1], carried[CLUSTERS + 1];
byte term[CLUSTERS + 1], proposal[CLUSTERS + 1], acked[CLUSTERS + 1];
byte clusters = 1, committed;

byte m, out; /* chosen within a step: a member, and one that is left out of a quorum */
hidden byte i, count, highest;

#define IN(set, member) ((set) >> (member) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define OWN runs[m]
#define LOG_TERM(x) (IN(wrote, x) -> disk[x].term : 0)

#if defined(BUG_TERM_IGNORED)
#define RANK(x) (disk[x].copy_epoch * 4 + (disk[x].entry > 0))
#elif defined(BUG_EPOCH_IGNORED)
#define RANK(x) disk[x].term
#else
#define RANK(x) (disk[x].copy_epoch * 4 + disk[x].term)
#endif

#define EACH(f) (f(0) && f(1) && f(2) && (MEMBERS == 3 || f(MEMBERS - 1)))
#define HOW_MANY(f) (f(0) + f(1) + f(2) + (MEMBERS == 4 && f(MEMBERS - 1)))
#define VOTES(x) (runs[x] == OWN && LOG_TERM(x) <= LOG_TERM(m))
#define IS_READ(x) (!runs[x] && (x != out || x == m))
#define IS_NO_LATER(x) (!IS_READ(x) || RANK(x) <= RANK(m))
#define COMMITS_WITHOUT(x) (x == m || (runs[x] == runs[out] && IN(acked[runs[out]], x)))
#define ZONE 3 /* the set of members 0 and 1 */
#if defined(SHARED_ZONE) && !defined(BUG_ZONE_IS_TRUSTED)
#define DISKS_DUE (lost == ZONE && IS_READ(0) && IS_READ(1) -> MEMBERS : DISKS_READ)
#else
#define DISKS_DUE DISKS_READ
#endif
#define MAY_CHOOSE (!OWN && HOW_MANY(IS_READ) >= DISKS_DUE && EACH(IS_NO_LATER))

/* Only a leader that still runs can count acknowledgements, and it is one of those that have the
 * entry. The proof for one lost disk does without that fact, but the proof for a zone needs it. */
#ifdef SHARED_ZONE
#define MAY_LEAD(x) (x != m && runs[x] == OWN && IN(acked[OWN], x))
#define IS_COUNTED (HOW_MANY(MAY_LEAD) > 0)
#else
#define IS_COUNTED true
#endif

inline acknowledge() {
  disk[m].copy_epoch = epoch[OWN]; disk[m].term = term[OWN]; disk[m].entry = proposal[OWN];
  disk[m].epoch = (disk[m].epoch > epoch[OWN] -> disk[m].epoch : epoch[OWN]);
  wrote = wrote | 1 << m; acked[OWN] = acked[OWN] | 1 << m;
  if
  :: SIZE(acked[OWN]) >= QUORUM && IS_COUNTED ->
     assert(!committed || committed == proposal[OWN]); committed = proposal[OWN];
     for (i : 0 .. MEMBERS - 1) { /* a disk is repaired once its member holds what is committed */
       lost = (runs[i] == OWN && IN(acked[OWN], i) -> lost & ~(1 << i) : lost)
     }
  :: else
  fi;
  skip
}

inline raft() {
  if
  :: d_step { /* m is elected. It goes on with its own log, or the bootstrap's, or a new entry. */
       OWN && out < 2 && term[OWN] < TERMS(OWN) && HOW_MANY(VOTES) >= QUORUM ->
       proposal[OWN] = (IN(wrote, m) -> disk[m].entry : (carried[OWN] -> carried[OWN] : out + 1));
       term[OWN]++; acked[OWN] = 0; acknowledge()
     }
  :: d_step { OWN && !out && term[OWN] && LOG_TERM(m) < term[OWN] -> acknowledge() }
  fi
}

inline startup() {
  if
  :: d_step { /* m joins the cluster in which the three others commit */
       !OWN && runs[out] && EACH(COMMITS_WITHOUT) -> runs[m] = runs[out]; invited[m] = 0; acknowledge()
     }
  :: d_step { MAY_CHOOSE -> assert(!committed || committed == disk[m].entry) }
  :: d_step { /* m's copy is chosen, and all whose disks were read are invited */
       clusters < CLUSTERS && MAY_CHOOSE ->
       clusters++; carried[clusters] = disk[m].entry; highest = 0;
       for (i : 0 .. MEMBERS - 1) {
#ifdef BUG_EPOCH_NOT_NOTED
         count = disk[i].copy_epoch;
#else
         count = disk[i].epoch;
#endif
         highest = (IS_READ(i) && count > highest -> count : highest);
         invited[i] = (IS_READ(i) -> invited[i] | 1 << clusters : invited[i])
       };
       epoch[clusters] = highest + 1
     }
  :: d_step { /* m accepts one invitation, and notes the epoch before it starts etcd */
       out < CLUSTERS && IN(invited[m], out + 1) ->
       runs[m] = out + 1; invited[m] = 0; disk[m].epoch = epoch[OWN]
     }
  fi
}

inline lose(copy_epoch_then, term_then, entry_then, epoch_then) {
  disk[m].copy_epoch = copy_epoch_then; disk[m].term = term_then;
  disk[m].entry = entry_then; disk[m].epoch = epoch_then;
  lost = lost | 1 << m; invited[m] = 0
}

#if defined(BUG_TWO_DISKS_ARE_LOST) || defined(SHARED_ZONE) /* only 0 and 1 ever lose theirs */
#define MAY_LOSE (!OWN && SIZE(lost | 1 << m) <= 2)
#else
#define MAY_LOSE (!OWN && SIZE(lost | 1 << m) <= 1)
#endif

inline faults() {
  if
  :: d_step { OWN && !out -> runs[m] = 0; wrote = wrote & ~(1 << m) }
  :: d_step { m < 2 && !out && MAY_LOSE -> lose(0, 0, 0, 0) }
  :: d_step { !m && out && MAY_LOSE -> lose(image.copy_epoch, image.term, image.entry, image.epoch) }
  :: d_step {
       !m && !out && !image.term && disk[0].term ->
       image.copy_epoch = disk[0].copy_epoch; image.term = disk[0].term;
       image.entry = disk[0].entry; image.epoch = disk[0].epoch
     }
  fi
}

/* A cluster that nobody runs, or may yet start, is forgotten. That only makes the search smaller. */
inline forget() {
  count = 0;
  for (i : 0 .. MEMBERS - 1) { count = count | 1 << runs[i] | invited[i] };
  for (i : 1 .. CLUSTERS) {
    if
    :: !IN(count, i) -> epoch[i] = 0; carried[i] = 0; term[i] = 0; proposal[i] = 0; acked[i] = 0
    :: else
    fi
  };
  m = 0; out = 0
}

active proctype ledger() {
  d_step {
    for (i : 0 .. MEMBERS - 1) { runs[i] = 1; disk[i].epoch = 1 };
    epoch[1] = 1
  }
  do
  :: atomic {
       select (m : 0 .. MEMBERS - 1); select (out : 0 .. MEMBERS - 1);
       if :: raft() :: startup() :: faults() :: else fi;
       d_step { forget() }
     }
  od
}
