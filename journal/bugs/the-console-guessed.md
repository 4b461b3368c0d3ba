# The console and `status` guessed

**How it showed.** An independent test watched four hospitals in a real browser, some with hours or thin links.

| What was stated | Cause | Fix |
|---|---|---|
| 2.4 h were left just before a rest of 23 h, and "unknown" during it. | The time left knew no rests. | It adds the present rest. From a hospital's second rest on, it expects the mean of the last eight, which the log has. It says what it leaves out. |
| A hospital with 12 min left limited the job, while the slowest rested or was dead. | Step times expired, and then counted as zero. | A server keeps a resting hospital's times. While another hospital with steps left is untimed or stuck, nobody is named. |
| "17 s of training" was followed by seven minutes with no word on the limit. | Settling was not mentioned. | The figure says that settling comes on top, and the line names whom the final snapshot awaits. |
| A step of 17 s raised red alarms. | The patience was 15 s until two gaps had been seen. | It is the first lease until a step is saved, and then twice the step that the servers have timed. A refusal ends that patience. |
| `console --html` saved the first job, in green, while the second was dead. | It never read the queue. | It asks as the console does, through the same code. |
| The banner advised to check a link that had `mbit_s = 3`. | The advice was fixed text. | The banner gives the measured limit or the hospital's own, and no advice. |
| A stop that waited for a resting hospital was "All is well". | No notice knew of a stop. | One says that the run is stopping, and for whom it waits. |
| One absence had two rows. | A console that started again ended every trouble. | The row goes on if the hospital has saved no step meanwhile. |
| Settling took "longer than training", at 6.8 against 8.5 min. | It was compared with a model of the training's time. | It is compared with the clock's. |

The smaller ones are mended too. The start of a `run` is red only for refused steps. The banner names all the servers that are down, and gives no advice on the way to
a server that has answered before. A refused token clears the header, times have their zone, and the page of `evaluate` shows commands as code.

**Test.** `tests/console/test_rests_and_thin_links.py`, which plays several rests and a step of 17 s on a made-up log. The saved page and the token are in
`test_later_jobs_and_resumes.py` and `test_live.py`.

**Cost.** A hospital that is connected, and has neither saved a step nor had one refused, is reported after five minutes instead of 15 s, unless the job sets `lease_s`.

**Still open,** each with an expected failure. Before a hospital's second rest, the console cannot know its hours, which never leave the hospital. And the time left has no
figure for settling, as only the network's code says how many batches that takes, and the console runs no job's code.
