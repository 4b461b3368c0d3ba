# The console

**The problem.** An operator must be able to see at a glance whether a run needs them. Users of other
frameworks tell of a site that was shown as healthy for weeks while its certificate was being rejected.
And watching must not slow the run.

**The decision.** The console reads the log, as a trunk server does, and calls a hospital healthy only
while it saves steps (a74827b). The figures here are of 8ec595b.

## Where it gets its facts

On real machines an operator reaches only the trunk servers. Hospitals do not listen, and etcd is closed
to it. We weighed three ways, and built only the last.

- **Poll `Status`.** It has totals, but no refusal's reason and no old step. Each server's answer also
  repeats every hospital: 25,600 rows a look at 400 hospitals on 64 servers.
- **Have the servers keep indexes and times.** That is work on every server for every step, and state
  that a wiped server could not get back.
- **Read the log**, with the same `State.read` as everyone, as far as it is witnessed. Every server is
  asked for seven small figures, and one for what only servers can see: which hospitals have asked for
  news, and how etcd's members stand. Nothing is added to a step's path.

The price is that the log has no times. Putting a clock in `Save` would have dated every step, but by
many machines' clocks, and the fault model lets them jump. The console dates a fact when it reads it, and
leaves it undated if it had not been looking. A step of unknown age is no sign of health.

Steps go to SQLite, and the rest is bounded. The server only serves what is stored, so a second console in
the same folder needs no second watcher, and the file after a run is the same page with the same answers
inside. Steps are fetched in sheets of 256, so the page has one way to find a step, whichever it is.

## What it costs

During `examples/console.toml` (40 hospitals, 8 servers), a separate `splitledger console` used 0.53 s of
CPU in 50 s, over 5,599 steps: **0.1 ms a step**, in 81 MiB. It holds four conversations a second there to
examine the servers, and about two more. We did not measure the servers' side of them.

`python -m tests.console.made_up FOLDER` feeds it a made-up log of 400 hospitals and 64 servers:

| | after 10,000 steps | after 100,000 |
|---|---|---|
| peak memory | 63 MiB | 64 MiB |
| CPU to make, read and store 400 steps and an overview | 23 ms | 43 ms |
| the store | | 11.2 MiB |
| the overview; one sheet of steps | | 100 KiB; 25 KiB in 2 ms |
| the metrics | | 169 KiB in 70 ms |
| the HTML file | | 2.3 MiB in 0.9 s |

On a busy machine with no GPU, Chromium opened that file in 0.4 to 0.8 s, redrew it in 0.2 s, and found a
step in 40 ms. The real drill of 8,443 steps left a file of 249 KiB.

## The token

A cookie or basic authentication is sent by the browser of its own accord, and a cookie goes to every
port of localhost. So the script sends the token in a header, from the tab's own storage. A page that has
rebound its name to 127.0.0.1 has no token, and is turned away by its `Host` as well. Nodes' words become
text nodes, the file holds them in base 64, and a content security policy allows one script, by its hash.

## At a hospital

A hospital listens on nothing, and a test holds it to that. So its metrics are a file for node_exporter.
`prometheus_client` takes 62 ms and 8 MiB to import, and is imported only if that file is asked for.

TensorBoard's own writer takes 174 ms and 16 MiB to import beside NumPy, and its package brings gRPC and
Werkzeug. A scalar's record is some twenty lines to write out, and costs 5 µs a step
(`python -m timeit` on `Curves.add`). The tests read it back with TensorBoard.

## What looking at it found

These were mended by 8ec595b.

- The page stopped drawing as soon as a server answered. A message is encoded as an array, also in JSON.
  The browser tests now fail on any error in the script.
- Killing the ledger's leader turned the banner red, as a second member had no leader for a moment. A red
  that mends itself teaches people to ignore red. The ledger now matters only when no server is ready.
- A restarted hospital turned green when it connected, since its last step was still less than a lease
  and 5 s old. That is the very fault that we set out to avoid. Now only a saved step ends a trouble.
- It was then said to be having its steps refused, for the `fenced` ones of its earlier self.
