# What a revoked key had signed about the queue still counted

**How it showed.** With a stolen server key, one `Began` with the highest possible place ended the queue for good, even
after the key was revoked. An `Ended` with a huge position made a finished model unusable. A revoked operator could
remove a job, if it reached servers that had missed the revocation while every node that knew of it was away.

**Cause.** A node believed any notice that an authority's certificate had signed, whether or not that certificate was
revoked. The counters in notices could be pushed to their bound, and one notice that did not decode hid all the others.

**Fix.** `protocol/belief.py` has the rules.

- `Removed` and `Dismissed` cannot be undone, so they need a warrant that the edge authority signs. No stolen key can make
  one, and no revocation takes one back.
- A node keeps each certificate's notices apart. Those of a revoked certificate are *doubted*. They still say that a job
  exists, has begun or is over, but they give way to all others, and no node waits for a position that they name.
- A server opens a job whose end is doubted, and says again what the log shows. If the end is false, the server
  says `Denied`, and the job goes on.
- A hospital signs its answers again with its new key, as a thief's may have replaced them at the servers.
- A counter is read as at most a ceiling. The ceiling rises with each revocation, but not for the revoked certificate.
- Each notice is decoded by itself, none that cannot be read is signed, and a long queue is told in pages. A server's
  answer says how long its revocation lists are, so that a command fetches them too.

**Test.** `tests/protocol/test_doubted_notices.py`, `tests/installation/test_stolen_keys.py`, and the last two tests of
`tests/installation/test_hostile_offers.py`. `tests/fuzzing/queues.py` signs spoilt notices with stolen keys.

**Cost.** An additional operator can no longer `remove` a job, or `drain` or `retire` a server under `serve`. A node may
keep one notice of a kind for each server, where it kept one in all. After a server's key is revoked, the servers open the
jobs whose end only that key has signed. `Removed`, `Dismissed` and `QueueNews` have new fields, and `Denied` is new.

**Tried and failed.** We first turned a false end into a failure, which `retry` got past. The random schedules of
`tests/protocol/test_theft_schedules.py` then found a finished job that ran again after a routine revocation. Two other designs failed on paper. If the revocation names the notices that still count, it names
the thief's too, since the operator's copy already has them. If a deletion waits for the lists of all servers, the thief
first dismisses the servers that know, just as an honest operator retires dead ones.
