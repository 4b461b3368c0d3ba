# Several views and clinical variables

## The problem

A study was one picture. CheXpert's lateral views silently became studies of their own. To train on two views with age and
sex, a user needed a `Dataset` that packed them as four channels, and a model that folded and unfolded them at each cut.

## One array for each study

A scan passes through batches, protection, augmentation, settling, rebuilds, replay, the baselines, three forms of export
and `evaluate MODEL SCANS`. The options were weighed by reading that code. Only the last was built.

| Option | Verdict |
|---|---|
| A batch and a model with three inputs: views, flags and variables | The export is the easiest to read, but every one of those places changes, and so does the tracer. |
| The user's model takes the views, and pools them itself | Any fusion is possible, but a layer that runs twice cannot be cut, and no published model works unchanged. |
| One packed array, and wrappers around the three parts after the cut | **Chosen.** Only the noise on scans, augmentation and the test for grey pictures must know of views. |

Each view is decoded, cached and digested as a scan always was, and they are packed when a batch is read. So a plain job's
fingerprints, records of studies and cache have the same bytes as before, and a copy of any view links two studies.

## A missing view

A blank picture would enter BatchNorm's statistics. Sending only the views that exist would give a step's payload a length
that depends on the data, which the cut and the memory budget do not allow. So a missing view is a copy of another, with
the weight 0 in the mean. It costs its full computing and bytes.

The mean is taken of the logits, and not of the features. For a linear head the two are the same, and the logits also work
where the head takes tokens, maps or skips, or runs at the servers.

## The first design leaked the variables

The first version added a linear function of the variables to the logits, and trained everything by one loss. The variables
reached only the head, but the features' gradient is the head's weights times `probability - label`. A server knows the
features, so the size of that gradient gives it the variables' term for each study. This was reasoned, and no attack was run.

Now the network is trained on the pictures' logits alone. A regression on those logits, detached, and on the variables has
a loss of its own in the same step. A test changes every age and sex, and finds the same bytes in all activations and
gradients. The noise on labels is keyed by the first view for the same reason. The price is that the encoder cannot
specialise in what the variables do not tell. That price has not been measured on real data.

The regression learns at the rate of the logits' bias. On 150 made-up studies, a finding that only the age shows reached a
held-out AUROC of 0.998 in eight epochs, and one that only the last view shows reached 1.000.

## What the table looks like

CheXpert, MIMIC-CXR and exports from a PACS all have a row for each picture, so that is the only form. A column for each
view was left out, since the shared encoder gives views no roles.
