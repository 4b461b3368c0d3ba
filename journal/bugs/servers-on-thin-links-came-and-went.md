# Servers on thin links came and went, and their hospitals waited

**How it showed.** In the simulator, six servers in three zones serve three hospitals, and some servers' links fall to 1 Mbit/s. L9 allows a gap of 5 s.
With homes, one such scene had a gap of 6.2 s. Other seeds then showed that 0.4.0 had passed that scene by luck, and that a thin coordinator had become worse.

| Thin servers | Longest gap with seeds 0 to 4, s: 0.4.0 | With homes | With the fixes |
|---|---|---|---|
| the coordinator | 2.9, 2.9, 3.1, 2.1, 2.8 | 2.9, 4.9, 8.1, 8.3, 8.3 | 2.9, 4.4, 4.4, 4.5, 4.4 |
| its zone | 5.4, 5.0, 4.3, 5.1, 2.8 | 3.4, 3.7, 9.3, 5.0, 4.8 | 4.3, 3.8, 4.6, 5.0, 4.9 |
| another zone | 2.5, 5.8, 2.4, 5.5, 8.8 | 6.2, 5.8, 4.5, 3.4, 5.7 | 4.6, 4.4, 4.5, 3.4, 6.0 |

The first row's figures with homes already had the first fix below.

**Causes, and the first fixes.**

- A thin server's reports come late, and then in a burst. It is never missed for long enough to be named as unable, and its own refusals queue behind payloads.
  A hospital now takes its other steps from a server once the log shows that the server has given one up, if the plan has moved the hospital too.
- A thin coordinator took the servers whose reports were late for servers without credits, and made itself everybody's home. It now goes by what they last reported.
- With homes, a coordinator may have no steps of its own, so its thin link cleared often enough for it to stay in office for 8 s. It now asks to be replaced
  once reports from two zones have come after it had given their servers up.

**What failed.** A coordinator that had lost several servers counted itself as a tenth of a server. That changed next to nothing, as it had dropped them from its plan before it lost them.

**The fix.** With those fixes, two thin servers still cost up to 10.7 s. [Echoes](../echoes.md) have replaced the first and the third, and no gap in 300 scenes is over 4.8 s.
A thin coordinator alone now costs 1.5 to 2.6 s, with seeds 0 to 6.

**Test.** `tests/simulation/test_thin_servers.py` and `tests/protocol/test_echoes.py`.
