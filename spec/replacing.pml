/* A ledger member is replaced at another address, while its old machine may only be asleep
 * (src/splitledger/ledger/member/supervisor.py, whereabouts.py and rules.py).
 *
 * supervisor.pml rests on two facts: no member commits alone, and once a cluster is bootstrapped no
 * earlier one commits again. This checks them with four machines for three places, and leaves the
 * log out. Any machine may crash at any time, and the successor may lose its disk. A sleeping
 * machine takes no step.
 *
 * BUG_* plant a bug, and must fail.
 */

#define OLD 2
#define NEW 3
#define CLUSTERS 3

mtype = { LEARNER, VOTER, DEAD };                /* a seat; 0 if there is none */
mtype = { WAITS, LISTED, ASKED, STRUCK, ADDED, ASKED_AGAIN, LEARNS, VOTES, STOPPED };

typedef Cluster { mtype seat[4] }
Cluster cluster[CLUSTERS];
byte newest;
mtype stage[4] = WAITS;
byte target[4];        /* the cluster that it is joining, or is in */
byte listed[4];        /* the seats that it will strike off, a bit each */
bool moved, successor_has_log;

#define SEAT(c, m) cluster[c].seat[m]
#define COUNT(c, s) ((SEAT(c, 0) == s) + (SEAT(c, 1) == s) + (SEAT(c, 2) == s) + (SEAT(c, 3) == s))
#define COMMITS(c) (COUNT(c, VOTER) > COUNT(c, DEAD))
#define HAS_VOTE(c, m) (SEAT(c, m) == VOTER || SEAT(c, m) == DEAD)
#define TWIN(m) (m >= OLD -> OLD + NEW - m : m)
#define HAS_ROOM(c, m) (SEAT(c, m) == 0 && COUNT(c, LEARNER) == 0) /* for one learner only */
#define EXISTS(m) (m != NEW || moved)
#define IS_WAITING(m) (EXISTS(m) && stage[m] != LEARNS && stage[m] != VOTES && stage[m] != STOPPED)

#ifdef BUG_STRIKES_OFF_THE_OLD_MEMBER
#define MAY_JOIN(c, m) (m != NEW || (HAS_VOTE(c, 0) && HAS_VOTE(c, 1)))
#define STRIKES(c, m, n) (n == m || n == TWIN(m))
#else
#define MAY_JOIN(c, m) (m < OLD || SEAT(c, TWIN(m)) == 0)
#define STRIKES(c, m, n) (n == m)
#endif
#define FORERUNNER(c, m, n) ((SEAT(c, n) != 0 && STRIKES(c, m, n)) << n)
#ifdef BUG_ASKS_ONLY_ONCE
#define HEARS_AGAIN false
#else
#define HEARS_AGAIN moved
#endif
#ifdef BUG_BOOTSTRAPS_WITH_THE_OLD_MEMBER
#define MAY_BOOTSTRAP(m) true
#else
#define MAY_BOOTSTRAP(m) (m != OLD || !moved)
#endif
#ifdef BUG_SUCCESSOR_BOOTSTRAPS_AT_ONCE
#define MAY_PAIR(m) MAY_BOOTSTRAP(m)
#else
#define MAY_PAIR(m) (MAY_BOOTSTRAP(m) && (m != NEW || successor_has_log))
#endif

/* Seats are struck off by identity, so a new one is on nobody's list. */
inline take(c, m, kind) {
  SEAT(c, m) = kind; target[m] = c;
  for (i : 0 .. 3) { if :: target[i] == c -> listed[i] = listed[i] & ~(1 << m) :: else fi }
}

inline bootstrap_with(m) {
  listed[m] = 0; take(newest, m, VOTER); stage[m] = VOTES;
  successor_has_log = successor_has_log || m == NEW
}

inline list(c, m) {
  target[m] = c; stage[m] = LISTED;
  listed[m] = FORERUNNER(c, m, 0) | FORERUNNER(c, m, 1) | FORERUNNER(c, m, 2) | FORERUNNER(c, m, 3)
}

active [4] proctype Machine() {
  byte m = _pid, i;
end:
  do
  :: d_step { stage[m] == WAITS && EXISTS(m) && COMMITS(newest) && MAY_JOIN(newest, m) ->
       list(newest, m) }
  :: d_step { stage[m] == LISTED -> stage[m] = (m == OLD && moved -> STOPPED : ASKED) }
  :: d_step { stage[m] == ASKED && COMMITS(target[m]) ->
       for (i : 0 .. 3) { if :: listed[m] & (1 << i) -> SEAT(target[m], i) = 0 :: else fi };
       i = 0; listed[m] = 0; stage[m] = STRUCK }
  :: d_step { stage[m] == STRUCK && COMMITS(target[m]) && HAS_ROOM(target[m], m) ->
       take(target[m], m, LEARNER); i = 0;
       stage[m] = (SEAT(target[m], OLD) && SEAT(target[m], NEW) -> WAITS : ADDED) }
  :: d_step { stage[m] == ADDED -> stage[m] = (m == OLD && HEARS_AGAIN -> STOPPED : ASKED_AGAIN) }
  :: d_step { stage[m] == ASKED_AGAIN && SEAT(target[m], m) == LEARNER ->
       stage[m] = LEARNS; successor_has_log = successor_has_log || m == NEW }
  :: d_step { stage[m] == LEARNS && SEAT(target[m], m) == LEARNER && COMMITS(target[m]) ->
       SEAT(target[m], m) = VOTER; stage[m] = VOTES }
  :: d_step { stage[m] != WAITS ->                                         /* it crashes */
       if :: stage[m] == VOTES && SEAT(target[m], m) == VOTER -> SEAT(target[m], m) = DEAD :: else fi;
       stage[m] = WAITS; target[m] = 0; listed[m] = 0 }
  :: d_step { m == NEW && stage[m] == WAITS -> successor_has_log = false } /* and loses its disk */
  od
}

#define PAIR(a, b) d_step { newest + 1 < CLUSTERS && IS_WAITING(a) && IS_WAITING(b) && MAY_PAIR(b) \
  -> newest++; bootstrap_with(a); bootstrap_with(b); i = 0 }
#define TRIO(c) d_step { newest + 1 < CLUSTERS && IS_WAITING(0) && IS_WAITING(1) && IS_WAITING(c) \
  && MAY_BOOTSTRAP(c) -> newest++; bootstrap_with(0); bootstrap_with(1); bootstrap_with(c); i = 0 }

active proctype Others() {
  byte i;
  d_step { IS_WAITING(0) -> bootstrap_with(0); bootstrap_with(1); bootstrap_with(OLD); i = 0 };
end:
  do
  :: d_step { !moved && COMMITS(newest) -> moved = true }
  :: PAIR(0, 1) :: PAIR(0, OLD) :: PAIR(1, OLD) :: PAIR(0, NEW) :: PAIR(1, NEW)
  :: TRIO(OLD) :: TRIO(NEW)
  :: assert(!(newest > 0 && COMMITS(0)) && !(newest > 1 && COMMITS(1)))
  :: assert(COUNT(newest, VOTER) + COUNT(newest, DEAD) >= 2)
  od
}
