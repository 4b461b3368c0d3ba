/* How one member changes its member ID in a running cluster (ledger/member/member_ids.py).
 *
 * Its processes start one after another, but an earlier one need not have stopped: it may run on a
 * machine that has been replaced, or its last request may still be on its way. So they all run side
 * by side here, and each request takes effect at some time after the answer that led to it. An etcd
 * that has once started runs for ever, whether or not its ID is parked.
 *
 * Checked: every majority of the IDs includes the etcds of three members. That takes two things.
 * The member always has an ID that votes, so that four members have a majority of at least three.
 * And of its IDs that vote, at most one has an etcd.
 */

#define PROCESSES 3
/* ID 0 is from the bootstrap. Process n takes ID n, and ID n + PROCESSES for a stand-in. */
#define IDS (2 * PROCESSES + 1)
#define REAL ((1 << (PROCESSES + 1)) - 1)

byte listed = 1, running = 1, learners, parked; /* sets of IDs */
byte replaces[IDS];                             /* what a stand-in's address says */

#define VOTERS (listed & ~learners)
#define AT_ITS_ADDRESS (listed & REAL & ~parked)
#define PARKED (listed & parked)
#define STAND_INS (listed & ~REAL)
#define IN(set, id) ((set) >> (id) & 1)
#define AT_MOST_ONE(set) (((set) & ((set) - 1)) == 0)

active proctype every_commit_takes_three_members() {
end:
  atomic { !(VOTERS && AT_MOST_ONE(VOTERS & running)) -> assert(false) }
}

inline remove(set) {
  do
  :: d_step {
       set ->
       id = IDS - 1;
       do
       :: IN(set, id) -> break
       :: else -> id--
       od;
       listed = listed & ~(1 << id); set = set & ~(1 << id); id = 0
     }
  :: else -> break
  od
}

/* The stand-in for `old`, if one is listed. */
inline find_stand_in() {
  found = 0;
  for (id : PROCESSES + 1 .. IDS - 1) {
    if
    :: IN(listed, id) && replaces[id] == old -> found = 1 << id
    :: else
    fi
  }
  id = 0
}

inline look() {
  old = PARKED;
  find_stand_in();
#ifdef BUG_ANY_STAND_IN_WILL_DO
  found = STAND_INS;
#endif
  going = STAND_INS & ~found | old
}

active [PROCESSES] proctype member() {
  byte own = 1 << _pid, seen, going, old, found, id;
  atomic {
    seen = AT_ITS_ADDRESS;
    if
    :: !seen -> look()
#ifndef BUG_LEARNER_TAKEN_FOR_A_VOTER
    :: seen & learners
    :: else -> going = STAND_INS
#else
    :: else -> going = STAND_INS
#endif
    fi
  };
  if
  :: seen ->
     remove(going);
end_gone:
     atomic { listed & seen -> parked = parked | seen; seen = 0; look() }
  :: else
  fi;
#ifndef BUG_OLD_ID_STAYS_UNTIL_THE_NEW_ONE_VOTES
  if
  :: old && !found ->
#ifndef BUG_REMOVED_BEFORE_ADDING
     atomic { /* etcd takes no two IDs at one address */
       find_stand_in();
       if
       :: found -> goto end_refused
       :: else -> listed = listed | own << PROCESSES; replaces[_pid + PROCESSES] = old
       fi
     };
#endif
     remove(going)
  :: old && found -> remove(going)
  :: else
  fi;
#endif
end_no_room: /* and one learner at a time */
  atomic {
    !AT_ITS_ADDRESS && !(listed & learners) ->
    old = PARKED; going = STAND_INS; found = 0; listed = listed | own; learners = learners | own
  };
#if defined(BUG_OLD_ID_STAYS_UNTIL_THE_NEW_ONE_VOTES) || defined(BUG_RIVAL_OVERLOOKED)
  going = going | old;
#else
end_rival:
  !old;
#endif
  running = running | own;
  if
  :: learners = learners & ~own
  :: skip /* it is never promoted */
  fi;
end_superseded:
#ifdef BUG_PARKED_ID_GOES_ON
  listed & own & (parked | ~learners); /* what etcd 3.4 lists as a voter */
#else
  VOTERS & AT_ITS_ADDRESS & own;
#endif
  remove(going);
end_refused:
  false
}
