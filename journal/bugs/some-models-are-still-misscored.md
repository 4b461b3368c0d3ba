# Some models are still scored wrongly (open)

**How it showed.** The author of the fixes for [skipped blocks](a-skipped-block-had-no-statistics.md) and for
[hooks and modes](a-hook-stayed-in-training.md) found three cases that those fixes do not reach.

| Case | Cause | Why it is open | What a user can do |
|---|---|---|---|
| A kit scores through the servers, and a scan takes a way through the trunk, such as an expert, that none of the measured batches took. | That way's norm layers have their first statistics. | The kit has only the digest of its statistics, and the way depends on weights that it lacks. A server would have to refuse the scan, which needs a new answer in the protocol, and must not do so while a stored job settles. | `export --trunk` measures such layers, or refuses. If they have no trained weights, it only warns, as they cannot be told from unused layers. |
| A stored job's model has an `eval` that swaps in a layer with tensors, or removes one, and so computes something else. | The parts keep the layer that was trained. | The new layer may be made from the weights of several parts. A refusal would leave the hospital with no model, and would also meet an `eval` that merely folds a norm into a convolution, which is scored rightly. | Make the same change in `forward`, and train again. A new job refuses such a model. |
| A stored job's nodes scored otherwise than the model's `eval`. Its `report.json` and its best epoch rest on those scores. | Its settlements and its choice are in the log, and its nodes must repeat their bits. | The scores of past epochs need versions of the trunk that may be pruned. | `evaluate` gives the right scores, and warns of the others. Compare the kept snapshots with `--snapshot`. |

**What was not chosen.** A blank layer's statistics could be exported as NaN, so that only the scans which run it fail. But a comparison or
`nan_to_num` in the model would turn that into a wrong number again.

**Tests.** These are expected to fail: `test_nor_does_a_server_run_it_for_a_kit` in `tests/learning/test_skipped_norms.py`, and
`test_a_stored_jobs_results_follow_an_eval_that_swaps_in_weights` and `test_the_scores_that_choose_a_stored_jobs_best_epoch_follow_eval` in
`tests/learning/test_hooks_and_modes.py`.
