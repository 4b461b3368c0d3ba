/* How one member changes its seat in a running cluster (ledger/member/seats.py).
 *
 * Its processes start one after another, but an earlier one need not have stopped: it may run on a
 * machine that has been replaced, or its last request may still be on its way. So they all run side
 * by side here, and each request takes effect at some time after the answer that led to it.
 *
 * Checked: the member always has a seat that votes. So four members have at least four such seats,
 * and a majority of the seats is at least three.
 */

#define PROCESSES 3
#define SEATS (PROCESSES + 1) /* seat 0 is from the bootstrap, and process n takes seat n */

byte seated = 1, learners, parked; /* sets of seats */

#define VOTERS (seated & ~learners)
#define AT_ITS_ADDRESS (seated & ~parked)
#define IN(set, seat) ((set) >> (seat) & 1)

inline remove(set) {
  for (seat : 0 .. SEATS - 1) {
    if
    :: IN(set, seat) -> d_step { seated = seated & ~(1 << seat); assert(VOTERS) }
    :: else
    fi
  }
}

active [PROCESSES] proctype member() {
  byte own = 1 << (_pid + 1), seen, earlier, seat;
  seen = AT_ITS_ADDRESS;
#if defined(BUG_REMOVED_BEFORE_ADDING)
  remove(seen);
#elif defined(BUG_LEARNER_REMOVED_UNPARKED)
  earlier = seated & learners;
  parked = parked | seen & ~earlier;
  remove(earlier);
#else
  atomic { parked = parked | seen; earlier = seated & learners & parked };
  remove(earlier);
#endif
end_refused: /* etcd takes one learner at a time, and no two seats at one address */
  atomic {
    !AT_ITS_ADDRESS && !(seated & learners) ->
    earlier = seated & parked; seated = seated | own; learners = learners | own
  };
  learners = learners & ~own;
end_superseded:
#ifdef BUG_PARKED_SEAT_GOES_ON
  VOTERS & own;
#else
  VOTERS & AT_ITS_ADDRESS & own;
#endif
  remove(earlier)
}
