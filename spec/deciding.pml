/* Deciding a step (src/splitledger/protocol/state.py and lease.py), with leases and fencing.
 *
 * One hospital has two batches and two steps in flight, and a second incarnation with one more. The
 * first lives on after the second has joined, as a zombie, and either may try any batch, as
 * a hospital with an old disk would. A proposal, once made, may land at any later time and any
 * number of times. A refusal may land at any time at all, since any server may propose one.
 *
 * Checked: a step is decided once, in order, and never saved after its incarnation was fenced or
 * without durable records, or unless its Save was committed within its lease; a batch is saved once; what the hospital
 * reports and applies is what the log decided.
 *
 * BUG_* plant a bug, and must fail.
 */

#define INCARNATION(s) (s / 2)
#define PROPOSED(s) (step[s].stage == proposed || step[s].stage == sealed)
#define SEQUENCE(s) (s % 2)

mtype = { unused, granted, voted, proposed, sealed, saved, refused };

typedef Step {
  mtype stage = unused;
  bit batch;
  bool expired, durable, prepared, committed_in_time;
  mtype outcome, reported
}

Step step[3];
byte incarnation, sequence; /* of the step that is decided next */
bool second_has_joined, batch_saved[2];

#define IN_INCARNATION(s) (INCARNATION(s) == incarnation)
#if defined(BUG_NO_FENCE)
#define IS_NEXT(s) (SEQUENCE(s) == sequence && !step[s].outcome)
#elif defined(BUG_ANY_ORDER)
#define IS_NEXT(s) (IN_INCARNATION(s) && !step[s].outcome)
#elif defined(BUG_RETRY_COUNTS)
#define IS_NEXT(s) (IN_INCARNATION(s) && SEQUENCE(s) <= sequence)
#else
#define IS_NEXT(s) (IN_INCARNATION(s) && SEQUENCE(s) == sequence)
#endif

/* The log, as every trunk server reads it. */

inline decide(s, verdict) {
  assert(!step[s].outcome);
  assert(SEQUENCE(s) == 0 || step[s - SEQUENCE(s)].outcome);
  assert(!step[s].reported || step[s].reported == verdict);
  step[s].outcome = verdict;
  sequence++
}

inline seal_lands(s) {
  if
#ifndef BUG_BATCH_UNCHECKED
  :: batch_saved[step[s].batch] -> decide(s, refused)
#endif
  :: else ->
     assert(!batch_saved[step[s].batch]);
     assert(step[s].durable && step[s].committed_in_time);
     assert(INCARNATION(s) == second_has_joined);
     batch_saved[step[s].batch] = 1;
     decide(s, saved)
  fi
}

inline ledger(s) {
  if
  :: d_step {
       PROPOSED(s) && !step[s].prepared ->
       step[s].prepared = 1; step[s].committed_in_time = !step[s].expired
     }
  :: d_step { step[s].stage == sealed && step[s].prepared && IS_NEXT(s) -> seal_lands(s) }
  :: d_step { step[s].stage != unused && IS_NEXT(s) -> decide(s, refused) }
  fi
}

/* The granting server. Its view of the log may be stale, so it is not relied on. */

#if defined(BUG_SEAL_AFTER_EXPIRY)
#define MAY_SEAL(s) step[s].prepared
#else
#define MAY_SEAL(s) (step[s].prepared && !step[s].expired)
#endif

inline server(s) {
  if
  :: d_step { step[s].stage != unused && !step[s].expired -> step[s].expired = 1 }
  :: d_step { step[s].stage == voted -> step[s].stage = proposed }
  :: d_step { step[s].stage == proposed && MAY_SEAL(s) -> step[s].stage = sealed }
#ifdef BUG_PROPOSED_IN_TIME_WILL_DO
  :: d_step { step[s].stage == proposed && !step[s].expired -> step[s].stage = sealed }
#endif
  fi
}

/* The hospital. `durable` stands for all three records. */

#ifdef BUG_VOTE_BEFORE_FSYNC
#define MAY_VOTE(s) true
#else
#define MAY_VOTE(s) step[s].durable
#endif

inline submit(s, chosen) {
  d_step {
    step[s].stage == unused && INCARNATION(s) <= incarnation &&
      (SEQUENCE(s) == 0 || step[s - SEQUENCE(s)].stage != unused) ->
    step[s].stage = granted; step[s].batch = chosen
  }
}

inline report(s, verdict) {
  assert(!step[s].outcome || step[s].outcome == verdict);
  step[s].reported = verdict
}

inline hospital(s) {
  if
  :: submit(s, 0) :: submit(s, 1)
  :: d_step { step[s].stage == granted && !step[s].durable -> step[s].durable = 1 }
  :: d_step { step[s].stage == granted && MAY_VOTE(s) -> step[s].stage = voted }
  :: d_step { step[s].outcome && !step[s].reported -> report(s, step[s].outcome) }
#ifdef BUG_EXPIRY_MEANS_REFUSED
  :: d_step { step[s].expired && !step[s].outcome && !step[s].reported -> report(s, refused) }
#endif
#ifdef BUG_APPLY_BEFORE_DECISION
  :: d_step { step[s].stage == proposed && !step[s].outcome -> report(s, saved) }
#endif
  fi
}

inline parties(s) { if :: hospital(s) :: server(s) :: ledger(s) fi }

active proctype world() {
end:
  do
  :: parties(0) :: parties(1) :: parties(2)
  /* Join. It refuses the open steps that the hospital remembers: those are refusals that land
   * just before it. The ones that it has forgotten are only fenced. */
  :: d_step { !second_has_joined -> second_has_joined = 1; incarnation = 1; sequence = 0 }
  od
}
