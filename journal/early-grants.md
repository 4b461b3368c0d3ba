# Three round trips for a step

**The problem.** A hospital has four places in flight, so it makes at most 4 ÷ (the time for which a step holds its place) steps a
second. The protocol needs three round trips: activations, gradients, and the vote. A step took four or more. It first asked for
a grant, and its outcome often waited for the hospital's next request for news.

**The decision.** An `Ask` names no step, and leaves when an earlier step has voted. And a server goes on telling a hospital each
fact for up to a second after one `Follow`.

`tests/simulation/test_round_trips.py` counts round trips in the simulator, with exactly 200 ms for each and almost no computing:

| | round trips for which a step holds its place, with 4 in flight |
|---|---|
| only the news stays | 4.1 |
| only the grant is early | 4.1 |
| **both** | **3.1**, and 3.1 to 3.25 with 1 or 8 in flight |

[Stripes](stripes.md#what-each-change-gains) has what each gains on separate machines.

## The grant

| option | why not |
|---|---|
| Submit the next step early, and read its weights later | The history would have more than `in_flight` steps open, which `verify` rightly rejects. A grant that came to nothing would cost a refusal. |
| Send the activations straight after the `Ask` | It needs no new state. But while a step waits for its credit, 16 MiB lie in the server's kernel, outside the budget, and a redirect wastes an upload. |
| Let the server take an idle grant back when another site waits | For all but about 40 ms of a grant's idle time, the upload is already on its way. So nearly every such grant would cost a step. |
| **An `Ask` without a step** | Built. The others were only thought through. |

The step is named, and signed, with its activations. Until then nothing is open, so a server that fails during an ask no longer costs
a refusal. Any grant goes to the oldest step that has none, so steps still begin in order. The lease still begins at the grant.

An early grant is to hold up nobody. Four rules see to that:

- The ask leaves so that its grant comes when the step should be ready, by the quickest of the last eight steps. Asking at the
  vote itself would hold memory through the commit and the bottom's forward pass, which is seconds with a real network.
- A hospital does not ask early while an earlier step has not voted, as no outcome can come before that one's.
- It does not ask early after an ask has had to wait. Credits or memory are then short.
- It gives a grant back after 0.4 s, and then asks late until it has timed a step again.

**What failed.** Asks that go one at a time allow one step in each round trip, which is four round trips for four places. So we first
let all steps ask at once whenever the last ask had been quick. That broke two tests of slow sites: a small site that was turned away
lost up to 30 s. Limiting the asks by a step's own length mended only one of the two. Asks now overlap only as far as saved steps
really follow each other more closely than a round trip. The third rule above came from the same tests: with it, 15 of 15 cases passed.

An `Activations` line in the egress record has the digest of the payload. So the step's signature and log position, which now travel
in that message, are no longer under any line's digest. The line names the step.

## The news

A hospital asked again after each answer. A fact that was decided just after an answer had left thus waited a whole round trip.
Now one `Follow` gets up to 64 answers within 0.9 s. The request that renews it still leaves a gap of one round trip in each second.
A longer conversation would close that gap, but the servers count a hospital as present by its requests. This also saves a line and a
sync of the egress record for each step.

The two commits, of `Save` and then of `Seal`, are unchanged. They took 21 to 49 ms together on separate machines.
