# Recovering the ledger

**The problem.** Once [committed entries are final](finality.md), the members no longer ask the trunk servers for the log.
So a ledger that a stolen key has spoilt, or that has lost several disks, stays broken, although every server still has the log.

**The decision.** The operator gives one command, `splitledger recover`. It ends the ledger's *generation*, waits until every
server has stopped reading, and signs a new generation that begins at the end of the longest log. The options below were
reasoned through, and only the chosen ones were built.

| question | options | why |
|---|---|---|
| Who decides? | The members, when they see a loss. **The operator.** | Deciding by itself is what made entries tentative before. |
| How does a node hear of it? | New kits. A message from a server. **A notice that the authority signs, spread like the revoked certificates.** | That path already reaches nodes that were down, outlasts a lost state folder, and cannot be forged with a server's key. |
| Must the servers stop first? | Only check that none is ready. **End the generation first.** | The old ledger may come back between the check and the cut, and commit steps that the new one lacks. |
| When may it act? | Whenever a server is not ready. **Only when a node says that the ledger is lost.** | We built the first, and a hostile review lost a step with it. After a blackout, one trunk disk was lost and the members were slow to return. Only the members had the step, and the command left it out. |
| How does a server stop? | A fence in the reader. **It starts again, in the same process.** | A server then has one generation for its whole life, and no code asks whether that has changed. |
| How do the members get the log? | They fetch its end from a server. **They get none.** | The new cluster begins trimmed at the cut. A server that is behind copies from the others, as after any trimming. |
| What of older disks? | Rank copies by generation. **Name each generation's files apart.** | The rules of a bootstrap never see another generation, and nothing is deleted. |

A server that was left out, with `--without`, may hold entries beyond the cut. The notice lists the cut of every generation,
so such a server can tell that by itself, however many recoveries it has slept through. It then sets its records aside.

**`run` stops instead of waiting.** Nodes wait for the command and go on by themselves, which suits separate machines. But
`run` is often called by a script, so it stops with status 1 and names the command. `recover` then starts the servers and
members itself, so that there is one way to recover and not a second one that edits stopped nodes' files.
