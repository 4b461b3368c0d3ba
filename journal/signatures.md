# Signatures

**The problem.** With only one trunk server's certificate, a script wrote a `Save` for a step that a paused hospital
had never submitted. The hospital reported it, tried to compute it again and stopped. It stopped again after the key
was revoked and its state folder emptied, as the entry was in the log for good. By the same rules a forged `Refuse` would move its cursor
past a step yet to come, and a forged `Join` would fence it.

**Who checks.**

| option | why not |
|---|---|
| the hospital alone, by a keyed digest of its vote | It costs next to nothing, but the log would count a step that the hospital skips, and the two would disagree for good. |
| servers sign their entries | The thief has that key, and the log has no way to say from which position it was stolen. |
| **the hospital signs, and `State` checks** | Every reader ignores the same entries, and nothing needs undoing. |

We first meant to sign only votes. That leaves `Refuse`, which servers propose without a vote, so the `Ask` is signed too.

**How the log learns the key.**

| option | why not |
|---|---|
| trust the first `Join` | A thief could join first, and the site would be shut out for good. |
| list the keys at provisioning | Hospitals make their secrets on site, and may do so after the run has begun. |
| sign all with the certificate's key | It changes at each renewal, and a hospital could not know its old votes from its secret alone. |
| **the certificate's key vouches once for a key derived from the secret** | It adds a certificate to the log, and one check, a hospital. |

The check ignores expiry and revocation, as a pure function of the log knows neither. Using a hospital's revoked
certificate would take a server's key as well, and works only before that hospital's first `Join`.

**What it costs,** timed in one process with `timeit` and `time.process_time`, on a busy machine:

| | sign | verify |
|---|---|---|
| **Ed25519**, with encoding the statement | 41 µs | 134 µs |
| ECDSA on P-256, with the key already loaded | 34 µs | 86 µs |

`State.read` takes 101 µs for a step's `Save` and `Seal`, and 12 µs with the check taken out. (The machine's load
changed between the two measurements.) So each server pays 0.09 to 0.13 ms a step: some 1% of a core at the main job's
111 steps a second, and a tenth of one at 1,000. The granting server verifies twice more, the hospital signs three
times, and a `Save` is 66 bytes longer. A server that reads a whole log of 100,000 steps needs about 10 s more.
The rate of a whole job was not measured.

ECDSA is quicker, but the same statement has many valid signatures. Ed25519 has one that a signer will make, so a hospital
knows its own vote by signing again.

The simulator signs with a keyed hash, so a wrong key or statement still fails there. Twenty seeds took 3.2 and 3.8 s of
processor time that way, and 4.0 and 4.4 s with Ed25519.

**Left open.** Rounds and orders are not signed. A round would need servers to check each other's arithmetic, and any
server may rightly retire an absent hospital. [The threat model](../docs/explanation/privacy.md#a-stolen-server-key) has the list.
