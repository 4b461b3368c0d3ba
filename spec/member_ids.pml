/* How one member changes its member ID in a running cluster (ledger/member/member_ids.py).
 *
 * Its processes start one after another, but an earlier one need not have stopped: it may run on a
 * machine that has been replaced, or its last request may still be on its way. So they all run side
 * by side here, and each request takes effect at some time after the answer that led to it.
 *
 * Checked: the member always has an ID that votes. So four members have at least four such IDs,
 * and a majority of the IDs is at least three.
 */

#define PROCESSES 3
#define IDS (PROCESSES + 1) /* ID 0 is from the bootstrap, and process n takes ID n */

byte listed = 1, learners, parked; /* sets of IDs */

#define VOTERS (listed & ~learners)
#define AT_ITS_ADDRESS (listed & ~parked)
#define IN(set, id) ((set) >> (id) & 1)

inline remove(set) {
  for (id : 0 .. IDS - 1) {
    if
    :: IN(set, id) -> d_step { listed = listed & ~(1 << id); assert(VOTERS) }
    :: else
    fi
  }
}

active [PROCESSES] proctype member() {
  byte own = 1 << (_pid + 1), seen, earlier, id;
  seen = AT_ITS_ADDRESS;
#if defined(BUG_REMOVED_BEFORE_ADDING)
  remove(seen);
#elif defined(BUG_LEARNER_REMOVED_UNPARKED)
  earlier = listed & learners;
  parked = parked | seen & ~earlier;
  remove(earlier);
#else
  atomic { parked = parked | seen; earlier = listed & learners & parked };
  remove(earlier);
#endif
end_refused: /* etcd takes one learner at a time, and no two IDs at one address */
  atomic {
    !AT_ITS_ADDRESS && !(listed & learners) ->
    earlier = listed & parked; listed = listed | own; learners = learners | own
  };
  learners = learners & ~own;
end_superseded:
#ifdef BUG_PARKED_ID_GOES_ON
  VOTERS & own;
#else
  VOTERS & AT_ITS_ADDRESS & own;
#endif
  remove(earlier)
}
