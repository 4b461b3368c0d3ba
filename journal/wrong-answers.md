# Wrong answers and lost runs

Someone who tried release 0.1 on real X-rays got an AUROC of 1.000 from copies of training scans, a headline
that averaged unlike findings, a site that one blank label had stopped for good, a trained network that could
not be exported, and a weights file that no kit or digest had. None of the choices below was settled by a
measurement.

## Holding out

Studies with the same patient or the same decoded pixels form a group, and a share is drawn in whole groups.
The draw takes each group that still fits, so it nearly always gives the exact count that the job's `studies`
needs, and with no groups it is the draw of 0.1. scikit-learn's `GroupShuffleSplit` takes a share of the groups
and not of the studies, and promises no same draw in its next version. A division that the hospital made
itself is refused and not repaired, since any repair changes that count. The digest of a PatientID is cached
with the scan, or each restart would read every header.

## The headline

| option | |
|---|---|
| leave thin findings out | A small trial would have no figure, and a site's number would differ from the one that it shares. |
| average only the findings that every site has | The smallest site decides what the alliance is scored on, and earlier results change their meaning. |
| **keep the figure, say what it covers, and give that second one beside it** | Chosen. |

Thin is fewer than ten positives or negatives. By Hanley and McNeil's formula, ten positives among many
negatives leave an AUROC of 0.8 uncertain by about 0.16 either way, so this flags only the worst. A shared
score is still one number, as small counts could identify patients. The console says that it cannot know more.

## Corrections

The question is which batches are saved, or ever will be, with the old studies.

| option | |
|---|---|
| the hospital's checkpoint | It may be old or lost, and lacks steps that are saved but not yet heard of. |
| a mark beside the secret, synced before each vote | One more sync a step, and it holds the studies of refused steps too. |
| **the feed, once the hospital's own `Join` is in it** | Chosen. The `Join` decides every earlier step, so the answer is exact. |

At first that was all, and the audit's drill on own scans failed: it wants a hospital with no disk and a changed
scan to stop before it speaks to anyone. So the hospital also notes, every second of its first epoch, the batches
that it has heard are saved. The note can only refuse, so it need not be current, and `preflight` reads it too.
We later deleted the note as needless (bdfb987), and brought it back for this reason.

Before the `Join`, a pass that would read a changed study stops and names it, as only a rebuild can be asking. The
fingerprint is by place in the training list, because that is what a batch reads. It no longer has the
held-out studies, which no step reads.

## Export

A network that `torch.export` cannot follow gets a warning and not a refusal, as it trains and predicts. Its
way out is a safetensors file and `load_model`. A `state_dict` would not do: a bottom is built from the secret,
and may keep what it drew in a plain tensor. Each form is read back and compared with the model, at two
batch sizes for a program, since tracing takes for granted that a batch has more than one scan.

## Files beside the code

| option | |
|---|---|
| all of `network.path` | It is often `.`, with scans and runs in it. |
| every file that the code names | A module that also holds a `Dataset` names the patients' labels. |
| a list that the user writes | Whoever forgets it has the old bug. |
| **watch the build, and write the list** | Chosen. A hospital digests the list without running code, and refuses a build that reads more. |

Python's audit hook sees every `open`, but not those of libraries in Rust or C. For three such formats the
code is searched for the name instead.
