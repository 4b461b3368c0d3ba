/* Saving steps in groups that share one stored sum (src/splitledger/protocol/state.py and groups.py).
 *
 * Steps 0 and 1 are one hospital's, and step 2 is another's. The server makes two groups of any of
 * them, whatever has become of the first, and may send any step alone as well. It may even put in
 * a step without a vote, as the holder of a stolen key could. A proposal, once made, may land at any
 * later time and any number of times. A refusal, which also stands for a fence, may land at any time
 * at all. A sum is named after its group's first step, and is deleted by the rule of repair.py.
 *
 * Checked: a step is decided once and in order; it is saved only with its vote, with a stored sum
 * that contains it, and if that very group was committed within the step's own lease; a void group
 * decides nothing; every version of the trunk contains exactly the first so many saved steps, each
 * once; and a round can end at a snapshot, wherever that is marked.
 *
 * deciding.pml has the hospital's side, which groups leave as it is. BUG_* plant a bug, and must fail.
 */

#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define FIRST(set) (HAS(set, 0) -> 0 : (HAS(set, 1) -> 1 : 2))
#define OVER (saved | refused)
#define NONE 2

/* Sets of steps. */
byte voted, expired, saved, refused, in_trunk;

typedef Group {
  byte members;
  bool stored, proposed, is_saved;
  byte in_time;       /* the members whose leases ran when the log last prepared it */
  bool has_seal;      /* one that says that time was left is on its way */
  bool seal_is_fresh  /* and it names the position at which the group is prepared now */
}

Group group[2];
byte prepared[3] = NONE; /* by first step */

/* The saved steps in log order: each one's bit, and the sum that a round adds for it, if any. */
byte bit_at[3], sum_at[3], count, applied, marked;

inline save(s) {
  assert(!HAS(OVER, s) && HAS(voted, s));
  assert(s != 1 || HAS(OVER, 0));
  saved = saved | BIT(s);
  bit_at[count] = BIT(s); count++;
  prepared[s] = NONE
}

/* The log, as every trunk server reads it. */

#ifdef BUG_ONE_SIGNATURE_WILL_DO
#define IS_SIGNED(set) HAS(voted, FIRST(set))
#else
#define IS_SIGNED(set) ((set & voted) == set)
#endif

#define IS_NEXT(s) (!HAS(OVER, s) && (s != 1 || HAS(OVER, 0)))
#define IN_TURN(set) (!HAS(set, 1) || HAS(set | OVER, 0))

#if defined(BUG_NOT_ATOMIC)
#define IS_WHOLE(set) IN_TURN(set)
#elif defined(BUG_ANY_ORDER)
#define IS_WHOLE(set) !(set & OVER)
#else
#define IS_WHOLE(set) (!(set & OVER) && IN_TURN(set))
#endif

#ifdef BUG_ANY_ORDER
#define MAY_LEAD(s) !HAS(OVER, s)
#else
#define MAY_LEAD(s) IS_NEXT(s)
#endif

#ifdef BUG_SEAL_NAMES_NO_POSITION
#define SEAL_COUNTS(g) group[g].has_seal
#else
#define SEAL_COUNTS(g) (group[g].has_seal && group[g].seal_is_fresh)
#endif

#define SET(g) group[g].members
#define IS_PREPARED(g) (SET(g) && prepared[FIRST(SET(g))] == g)

inline save_member(g, s) {
  if
  :: HAS(SET(g), s) && !HAS(OVER, s) ->
     assert(HAS(group[g].in_time, s));
     sum_at[count] = (s == FIRST(SET(g)) -> SET(g) : 0);
     save(s)
  :: else
  fi
}

inline ledger(g) {
  if
  /* SaveGroup. The latest takes the place of any other with the same first step. */
  :: d_step {
       group[g].proposed && !IS_PREPARED(g) && MAY_LEAD(FIRST(SET(g))) && IS_SIGNED(SET(g)) ->
       prepared[FIRST(SET(g))] = g;
       group[g].in_time = SET(g) & ~expired; group[g].seal_is_fresh = 0
     }
  /* SealGroup, which saves all members. */
  :: d_step {
       IS_PREPARED(g) && SEAL_COUNTS(g) && IS_WHOLE(SET(g)) ->
       assert(group[g].stored);
       group[g].is_saved = 1;
       save_member(g, 0); save_member(g, 1); save_member(g, 2)
     }
  /* Or it voids the group. Any reason will do: a lease, unlike weights, pruning, a zone. */
  :: d_step { IS_PREPARED(g) -> prepared[FIRST(SET(g))] = NONE }
  fi
}

/* A group of one has deciding.pml's entries, and a sum that is its own gradient. */

inline alone(s) {
  if
  :: d_step { !HAS(voted, s) -> voted = voted | BIT(s) }
  :: d_step { !HAS(expired, s) -> expired = expired | BIT(s) }
  :: d_step { IS_NEXT(s) && HAS(voted, s) -> sum_at[count] = BIT(s); save(s) }
  :: d_step { IS_NEXT(s) -> refused = refused | BIT(s); prepared[s] = NONE }
  fi
}

/* The server. Its view of the log may be stale, so it is not relied on. */

#ifdef BUG_PROPOSED_BEFORE_STORED
#define MAY_PROPOSE(g) SET(g)
#else
#define MAY_PROPOSE(g) group[g].stored
#endif

#ifdef BUG_FIRST_LEASE_WILL_DO
#define IS_IN_TIME(g) !HAS(expired, FIRST(SET(g)))
#else
#define IS_IN_TIME(g) !(SET(g) & expired)
#endif

#define IS_WAITING(g) (group[g].is_saved && !HAS(in_trunk, FIRST(SET(g))))
#if defined(BUG_DROPPED_ONCE_DECIDED)
#define IS_GARBAGE(g) HAS(OVER, FIRST(SET(g)))
#elif defined(BUG_DROPPED_UNLESS_PREPARED)
#define IS_GARBAGE(g) (!IS_PREPARED(g) && !IS_WAITING(g))
#else
#define IS_GARBAGE(g) (HAS(OVER, FIRST(SET(g))) && !IS_WAITING(g))
#endif

inline gather(g, set) { d_step { !SET(g) && (g == 0 || SET(0)) -> SET(g) = set } }

inline server(g) {
  if
  :: gather(g, 3) :: gather(g, 5) :: gather(g, 6) :: gather(g, 7)
  :: d_step { SET(g) && !group[g].proposed && !group[g].stored -> group[g].stored = 1 }
  :: d_step { MAY_PROPOSE(g) && !group[g].proposed -> group[g].proposed = 1 }
  /* It has read the SaveGroup in the log, and then the clock. */
  :: d_step {
       IS_PREPARED(g) && IS_IN_TIME(g) -> group[g].has_seal = 1; group[g].seal_is_fresh = 1
     }
  :: d_step {
       group[g].stored && IS_GARBAGE(g) -> assert(!IS_WAITING(g)); group[g].stored = 0
     }
  fi
}

/* Rounds and snapshots. */

#define ENDS_A_GROUP(end) (end >= count || sum_at[end % 3])
#ifdef BUG_ROUND_SPLITS_A_GROUP
#define MAY_END(end) true
#else
#define MAY_END(end) ENDS_A_GROUP(end)
#endif

inline round(end) {
  d_step {
    applied < end && end <= count && MAY_END(end) && !(applied < marked && marked < end) ->
    do
    :: applied < end ->
       assert(!(in_trunk & sum_at[applied]));
       in_trunk = in_trunk | sum_at[applied]; applied++
    :: else -> break
    od;
    assert(in_trunk == (bit_at[0] | (end > 1 -> bit_at[1] : 0) | (end > 2 -> bit_at[2] : 0)))
  }
}

active proctype world() {
end:
  do
  :: alone(0) :: alone(1) :: alone(2)
  :: server(0) :: server(1) :: ledger(0) :: ledger(1)
  :: round(1) :: round(2) :: round(3)
  :: d_step { !marked && count -> marked = count }
  :: d_step { !ENDS_A_GROUP(marked) -> assert(false) }
  od
}
