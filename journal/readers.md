# Thirty questions from three readers

**The problem.** Tests type the commands in the documentation, and compare its reference pages with the code. No test
shows whether a reader finds the answer that they came for, or understands it.

**The method.** A newcomer who had seen neither the pages nor the code wrote down ten questions for each of three
readers. The newcomer then looked for the answers in the README and `docs/`, at commit f709940. A *hop* is one link on
the shortest way from the README to the answer.

**The result.** The pages answered 19 questions completely, 10 in part, and one not at all. After the changes below, all
30 have an answer, although one answer is that we have not measured it. The newcomer also made the changes and judged
them, and is not a hospital's administrator or privacy officer. Real readers will have other questions.

## A researcher with a PyTorch model and chest X-rays

| Question | Page and heading | Hops | Before | After |
|---|---|---|---|---|
| Will my ResNet work, and what must I change? | networks: Which models can be cut | 1 | In part. Nothing mentioned torchvision, or explained `setting.findings`. | Complete |
| How do I load PNG or DICOM files with a table of labels? | scans: Write the table of labels | 1 | Complete | Complete |
| Can I start from pretrained weights? | networks: Start from pretrained weights | 1 | Complete | Complete |
| Can I use class weights or my own loss? | tasks: Replace the loss | 1 | In part. The usual weighted loss fails on unknown labels, and no page showed one that works. | Complete |
| How do I set the optimiser, the schedule and augmentation? | networks: Use your own optimiser or loss; tasks | 2 | Complete | Complete |
| Can I use a GPU? | README: Limits | 0 | Complete | Complete |
| Is the model as accurate as with pooled data, or with FedAvg? | learning: Accuracy on real chest X-rays; comparison | 2 | In part. No page compared the accuracy with FedAvg. | The comparison says that this was not measured. |
| How do I see each hospital's AUROC during training? | one-machine: Train from a shell; monitoring: Read the console | 2 | In part. No guide said that every epoch is scored by default. | Complete |
| How do I use the model without splitledger? | results: Export the model | 1 | Complete, but the README did not warn that there is no single final model. | Complete |
| Where should I cut, and can I try it on one machine? | networks: Choose where to cut; tutorial | 1 | Complete | Complete |

## A hospital's IT administrator

| Question | Page and heading | Hops | Before | After |
|---|---|---|---|---|
| Which hardware and operating system do I need? | hospital: System requirements | 1 | Complete | Complete |
| How do I install it, also without internet access? | machines: Install | 2 | In part. Only the container could be built offline. | Complete |
| Which firewall rules do I need, and does it work through a proxy? | hospital: Firewall and ports; Use an HTTP proxy | 1 | Complete | Complete |
| How much bandwidth and disk does it take? | hospital: Files and disk space; machines: Link speed | 2 | Complete | Complete |
| How are credentials issued, renewed and revoked? | hospital: Request a certificate; machines: Certificates | 2 | Complete | Complete |
| How do I run it as a service? | hospital: Run it as a service; deploy: systemd | 2 | In part. It was unclear whether to run `start` as well, and which copy of the kit to use. | Complete |
| What happens if our machine or link goes down? | hospital: Run it as a service; Back up and restore | 1 | Complete | Complete |
| How do I monitor it, and where are the logs? | hospital: Monitor it; monitoring: Logs | 2 | In part. No guide said where the text log goes. | Complete |
| What do I back up, and how do I upgrade? | hospital: Back up and restore; Install updates | 1 | Complete | Complete |
| Does it run other people's code, and how do I stop and remove it? | hospital: Set your scans and your policy; Leave a job or the alliance | 1 | In part. Nothing said how to stop the service or uninstall the program. | Complete |

## A hospital's privacy officer

All answers are on the page about privacy, one hop from the README.

| Question | Heading | Before | After |
|---|---|---|---|
| What exactly leaves the hospital? | What leaves a hospital | In part. The table used five terms that the page had not explained. | Complete |
| Can images be reconstructed? | Can scans be reconstructed? | Complete | Complete |
| Can diagnoses be inferred? | Can labels be inferred? | Complete | Complete |
| Who can see the data, and is it encrypted? | Who can learn what; What is stored where | Complete | Complete |
| How long is the data kept? | What is stored where, and for how long | Complete | Complete |
| Is there a formal guarantee? | What label protection guarantees | In part. "ε-differentially private" was never explained. | Complete |
| Do we approve each job, and can we withdraw? | What the hospital controls; What happens when a hospital or a patient withdraws | Complete | Complete |
| What if a patient withdraws consent? | What happens when a hospital or a patient withdraws | Complete | Complete |
| Is there a record of what was sent? | What evidence a hospital has | Complete | Complete |
| Does it comply with the GDPR or HIPAA, and has anyone outside reviewed it? | Summary | No answer. "Independent audit" suggested an outside assessment. | Complete: it has no certification and no outside assessment. |

## Following the pages

The newcomer ran the README's example and the first part of the tutorial. They then trained a ResNet of their own, with
starting weights from a file and a weighted loss. Training, evaluation and export all worked, with these stumbles:

| Stumble | Change |
|---|---|
| Both examples ended with warnings about too few positives, and one finding had a single positive. | `examples/make_scans.py` now holds out one study for every four training studies, and at least 64. The warnings are gone. |
| torchvision could not be imported, because its build did not match the CPU build of PyTorch. | The guide says to install both from the same package index. |
| `BCEWithLogitsLoss` drew a warning about unknown labels, with no example of a better loss. | The guide has a weighted loss that leaves unknown labels out. |
| In `splitledger verify run`, the word `run` looked like a second command. | The tutorial says that it is the folder. |

## Words and sentences

About 220 passages were changed, most of them because a sentence had to be read twice. The commit before this file's has
each of them. The causes repeat:

| Cause | Examples |
|---|---|
| One word had two meanings. | *network* (neural or computer), *history* (the hospital's or the servers'), *split* (of the model or of the studies), *weight* (of the model or of a step) |
| A term came before its explanation. | In the README: ledger, trunk server, activations. For the administrator: alliance, study, weights, retire, prune. For the privacy officer: alliance, operator, job, log, epoch, egress record, snapshot, mirror, rebuild, replay, lease, vote, features, ledger member. For the researcher: `setting.findings`, trace, kit, snapshot. |
| An idiom was hard in a second language. | "give the command", "take on trust", "take the word of", "in other hands" |
| A sentence was compressed. | "each hospital knows whose the other numbers are"; "every copy is a beginning of the same log"; "a part must draw random numbers for every input, or for none" |

The pages also disagreed with each other in four places: the supported versions of Python, where a kit keeps its history
and egress record, whether a new run on one machine makes new secrets, and whether an evaluation is shared without a
command. Two links led to a section that did not have the answer.
