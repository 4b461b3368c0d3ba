# One lying trunk server could stop a hospital's `serve` for good

**How it showed.** A reader of the code found it in [an earlier fix](a-replaced-hospital-came-back.md), before any release
had it. A server could make up the fact `Joined`, and the hospital then stayed out of every job until a person deleted a file.

**Cause.** Facts are not signed, and `serve` drew a lasting conclusion from one.

**Fix.** Half of a `Join`'s nonce is now a digest of the hospital's signature on the incarnation and the nonce that it
replaces. A process says that it is replaced only if that is right for its own nonce. After any other `Joined` it says that
a server may be lying, and `serve` starts it again.

**Test.** `tests/installation/test_duties.py`, `test_no_word_of_a_server_stops_a_hospital_for_good`.

**Cost.** A checkpoint has one more field. No message changes. A liar has one chance in 2^64 at each start of the process.

**Tried and failed.** We rejected the plain signature of the `Join`. A server could hold back a `Join` that an earlier
process had signed, and show it to a later one.
