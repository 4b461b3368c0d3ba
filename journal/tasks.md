# Tasks

## The problem

Only yes-or-no findings on flat pictures could be trained, in batches of 32. AUROC was a field of the protocol and
was named in 21 files of `src/`. A heart alliance has CT series, echo loops and ejection fractions, and each of those
would have become a special case in the scorer, the report, the console and `predict`.

## Where a task is chosen

| option | for | against |
|---|---|---|
| a `[task]` table in the job, naming `module:Class` | no Python for the usual tasks | A second piece of code that a hospital must approve, that kits must carry and that a run must copy. If the job could name any class of an approved package, an operator could change the loss without changing the digest. |
| **a field of `SplitNetwork`** | The code digest, the policy, the kits and `load_model` cover it with no new rule. Transforms and schedules go the same way. | The stand-in network has only findings. |

The first was only reasoned through. The restructuring left the stand-in's bits as they were: 20 steps with and
without label and scan noise gave the same digests of all weights as 0090297, and the same numerics fingerprint.

## Metrics in the protocol

A shared score is a number in thousandths. Its name could have travelled with it, but no text leaves a hospital, and
a name would have been the first. So the log's first entry names the metric, since the servers build the task too.

Held-out studies were scored once the features of all of them had arrived. A segmentation's features are as large as
its scans, so each batch is now reduced as it arrives, to three counts of pixels for each study and structure.

The metrics are a few lines of NumPy each, and the tests hold them to scikit-learn and MONAI. Calling those libraries
instead would have made both a requirement at every hospital.

## Label protection

- **Classes** get randomised response over all classes, so ε covers the whole label. As findings, the same label cost 2ε.
- **A regression** rounds each value to one end of its range at random, and that bit gets the findings' randomised
  response. Laplace noise would keep more at a large ε, but two runs with different ε could then be averaged, and its
  logarithms differ by processor. It was not built.
- **A segmentation** is refused. A mask of 10,000 pixels at ε = 2 each has ε = 20,000, and a blur removes the noise.
- Noise is keyed by a scan's pixels, so it is drawn before any random transform. In the other order each epoch would
  give a new answer, and the answers' mean would be the label.

With 195 studies and ε = 3, one run of the example of classes scored 0.92, against 0.98 unprotected. The regression's error
was 14.2 points against 2, where guessing gives 16. So a regression's protection is sound, but useless at that size, and its cost
on a large job has not been measured.

## Volumes

A mask must lie on its scan although DICOM and NIfTI store their axes in different orders and directions. So every
volume is turned to one orientation by its own geometry, and a mask that then lies over half a voxel off is refused.
MONAI's `LoadImage` and ITK would read series too, but a hospital should not need either to read DICOM, and the checks
for a missing or repeated slice need the positions anyway. Slices are averaged when a volume is resized. Frames are
chosen instead, since the mean of a quarter of a heartbeat shows neither its fullest nor its emptiest moment.

A mask is cached as one more channel of its scan, so the cache, its digests and its repair needed no second kind of entry.

## The examples

The first versions learned too unreliably for a test, which showed only when each was simulated with 8 new secrets.
The regression's error was 8.8 to 15.0 percentage points after 5 epochs, where guessing gives 16, and 1.6 to 2.1 after
16 epochs. The U-Net's Dice was 0.51 to 0.62 after 4 epochs, and 0.79 after 8. No learning rate that was tried did as much.
