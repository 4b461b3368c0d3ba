/* Two ledger members are replaced at other addresses, while their old machines may only be asleep
 * (src/splitledger/ledger/member/supervisor.py, whereabouts.py and rules.py).
 *
 * supervisor.pml rests on two facts: no member commits alone, and once a cluster is bootstrapped no
 * earlier one commits again. This checks them with five machines for three places, and leaves the
 * log out. The first move gives the place of machine 2 to 3, and the second that of 1 to 4. Any
 * machine may crash at any time, and a successor may lose its disk. A sleeping machine takes no step.
 *
 * BUG_* plant a bug, and must fail.
 */

#define MACHINES 5
#define CLUSTERS 3

mtype = { LEARNER, VOTER, DEAD };                /* a seat; 0 if there is none */
mtype = { WAITS, LISTED, ASKED, STRUCK, ADDED, ASKED_AGAIN, LEARNS, VOTES, STOPPED };

typedef Cluster { mtype seat[MACHINES] }
Cluster cluster[CLUSTERS];
byte newest;
mtype stage[MACHINES] = WAITS;
byte target[MACHINES]; /* the cluster that it is joining, or is in */
byte listed[MACHINES]; /* the seats that it will strike off, a bit each */
byte moves;
bool has_log;          /* of the last successor */
bool has_voted;        /* of the first: `replace` has seen it, and its `Move` may land much later */

#define SEAT(c, m) cluster[c].seat[m]
#define COUNT(c, s) ((SEAT(c, 0) == s) + (SEAT(c, 1) == s) + (SEAT(c, 2) == s) \
  + (SEAT(c, 3) == s) + (SEAT(c, 4) == s))
#define COMMITS(c) (COUNT(c, VOTER) > COUNT(c, DEAD))
#define HAS_VOTE(c, m) (SEAT(c, m) == VOTER || SEAT(c, m) == DEAD)
#define TWIN(m) (m == 0 -> 0 : MACHINES - m)
#define IS_REPLACED(m) (m < 3 && m + moves >= 3)
#define IS_LAST(m) (m >= 3 && m == 2 + moves)
#define HAS_ROOM(c, m) (SEAT(c, m) == 0 && COUNT(c, LEARNER) == 0) /* for one learner only */
#define EXISTS(m) (m <= 2 + moves)
#define IS_WAITING(m) (EXISTS(m) && stage[m] != LEARNS && stage[m] != VOTES && stage[m] != STOPPED)

#ifdef BUG_STRIKES_OFF_THE_OLD_MEMBER
#define MAY_JOIN(c, m) (m != 3 || (HAS_VOTE(c, 0) && HAS_VOTE(c, 1)))
#define STRIKES(c, m, n) (n == m || n == TWIN(m))
#else
#define MAY_JOIN(c, m) (m == 0 || SEAT(c, TWIN(m)) == 0)
#define STRIKES(c, m, n) (n == m)
#endif
#define FORERUNNER(c, m, n) ((SEAT(c, n) != 0 && STRIKES(c, m, n)) << n)
#ifdef BUG_ASKS_ONLY_ONCE
#define HEARS_AGAIN false
#else
#define HEARS_AGAIN true
#endif
#ifdef BUG_BOOTSTRAPS_WITH_THE_OLD_MEMBER
#define MAY_BOOTSTRAP(m) true
#else
#define MAY_BOOTSTRAP(m) (!IS_REPLACED(m))
#endif
#ifdef BUG_SUCCESSOR_BOOTSTRAPS_AT_ONCE
#define MAY_PAIR(m) MAY_BOOTSTRAP(m)
#else
#define MAY_PAIR(m) (MAY_BOOTSTRAP(m) && (!IS_LAST(m) || has_log))
#endif
#ifdef BUG_MOVES_A_SECOND_MEMBER_AT_ONCE
#define MAY_MOVE (moves < 2)
#else
#define MAY_MOVE (moves == 0 || (moves == 1 && has_voted))
#endif

/* Seats are struck off by identity, so a new one is on nobody's list. */
inline take(c, m, kind) {
  SEAT(c, m) = kind; target[m] = c;
  for (i : 0 .. 4) { if :: target[i] == c -> listed[i] = listed[i] & ~(1 << m) :: else fi }
}

inline bootstrap_with(m) {
  listed[m] = 0; take(newest, m, VOTER); stage[m] = VOTES;
  has_log = has_log || IS_LAST(m); has_voted = has_voted || m == 3
}

inline list(c, m) {
  target[m] = c; stage[m] = LISTED;
  listed[m] = FORERUNNER(c, m, 0) | FORERUNNER(c, m, 1) | FORERUNNER(c, m, 2) | FORERUNNER(c, m, 3) |
    FORERUNNER(c, m, 4)
}

active [MACHINES] proctype Machine() {
  byte m = _pid, i;
end:
  do
  :: d_step { stage[m] == WAITS && EXISTS(m) && COMMITS(newest) && MAY_JOIN(newest, m) ->
       list(newest, m) }
  :: d_step { stage[m] == LISTED -> stage[m] = (IS_REPLACED(m) -> STOPPED : ASKED) }
  :: d_step { stage[m] == ASKED && COMMITS(target[m]) ->
       for (i : 0 .. 4) { if :: listed[m] & (1 << i) -> SEAT(target[m], i) = 0 :: else fi };
       i = 0; listed[m] = 0; stage[m] = STRUCK }
  :: d_step { stage[m] == STRUCK && COMMITS(target[m]) && HAS_ROOM(target[m], m) ->
       take(target[m], m, LEARNER); i = 0;
       stage[m] = (m != 0 && SEAT(target[m], TWIN(m)) -> WAITS : ADDED) }
  :: d_step { stage[m] == ADDED ->
       stage[m] = (IS_REPLACED(m) && HEARS_AGAIN -> STOPPED : ASKED_AGAIN) }
  :: d_step { stage[m] == ASKED_AGAIN && SEAT(target[m], m) == LEARNER ->
       stage[m] = LEARNS; has_log = has_log || IS_LAST(m) }
  :: d_step { stage[m] == LEARNS && SEAT(target[m], m) == LEARNER && COMMITS(target[m]) ->
       SEAT(target[m], m) = VOTER; stage[m] = VOTES; has_voted = has_voted || m == 3 }
  :: d_step { stage[m] != WAITS ->                                         /* it crashes */
       if :: stage[m] == VOTES && SEAT(target[m], m) == VOTER -> SEAT(target[m], m) = DEAD :: else fi;
       stage[m] = WAITS; target[m] = 0; listed[m] = 0 }
  :: d_step { IS_LAST(m) && stage[m] == WAITS -> has_log = false }         /* and loses its disk */
  od
}

#define MAY_INVITE(m) (IS_WAITING(m) && MAY_BOOTSTRAP(m))
#define PAIR(a, b) d_step { newest + 1 < CLUSTERS && IS_WAITING(a) && IS_WAITING(b) \
  && MAY_PAIR(a) && MAY_PAIR(b) -> newest++; bootstrap_with(a); bootstrap_with(b); i = 0 }
#define TRIO(b, c) d_step { newest + 1 < CLUSTERS && MAY_INVITE(0) && MAY_INVITE(b) && MAY_INVITE(c) \
  -> newest++; bootstrap_with(0); bootstrap_with(b); bootstrap_with(c); i = 0 }

active proctype Others() {
  byte i;
  d_step { IS_WAITING(0) -> bootstrap_with(0); bootstrap_with(1); bootstrap_with(2); i = 0 };
end:
  do
  :: d_step { MAY_MOVE && COMMITS(newest) -> moves++; has_log = false }
  :: PAIR(0, 1) :: PAIR(0, 2) :: PAIR(0, 3) :: PAIR(0, 4)
  :: PAIR(1, 2) :: PAIR(1, 3) :: PAIR(2, 4) :: PAIR(3, 4)
  :: TRIO(1, 2) :: TRIO(1, 3) :: TRIO(4, 3)
  :: assert(!(newest > 0 && COMMITS(0)) && !(newest > 1 && COMMITS(1)))
  :: assert(COUNT(newest, VOTER) + COUNT(newest, DEAD) >= 2)
  od
}
