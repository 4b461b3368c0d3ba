# When a dropped patient's files may be deleted

## The problem

[The first design](dropping-patients.md) allowed the deletion once no job had a *pending* place. Independent tests then lost a model in four ways, each with one lost state disk:
after a corrected ID, after a `rewind`, during a rebuild, and in a failed job. In each, something stood in for a fact. A job's old list of IDs stood for the patient's studies, a count
of rewinds for the log, a count of steps for the facts heard, and a person's guess for whether a job would need the files. The simulator had no drops.

The permission now needs three things of every job that can ever be computed again. All the patient's studies have been searched for. A checkpoint in the credentials has heard the
log past the last work that read them, and has every snapshot. And the job has not been rewound since. The options were reasoned through, and only those in bold were built.

## Which studies are the patient's

| Option | Result |
|---|---|
| Write the corrected IDs into each job's manifest | A running process, a backup or the mirror can put the old manifest back. A later job would still train on a study that was dropped by its old ID. |
| Drop the study's old ID as well | That may be another patient's. It also changes the tally, so a restored kit could not give the same drop again. |
| Search the PACS by `PatientID` | It is quick, but misses every other spelling, and does nothing for files. |
| **Search everything, and list the files' digests and the other IDs beside each patient** | The list is immutable, mirrored and common to all jobs already. The tally stays as it was. |

We first overlooked that the same patient can now be dropped twice, with more files the second time. A rebuild would then have let stand-ins in for those files at the first drop's `Join`. So a
job notes which patients it has taken in, and leaves their later files to its own `Join`.

A near spelling may be another patient. To ask would need a way to answer no, and would hold the opt-out up. The split already takes the two for one, and one study too few harms nobody.

## A job that does not join again

| Option | Result |
|---|---|
| Keep the last checkpoint on the disk | It may be 32 facts behind, or from an old disk. |
| Keep the gradients since then too, and check them against the log | It needs no studies. But `replay` would begin before steps that it cannot compute, and an empty disk needs a rebuild anyway. |
| **Run the rebuild that `serve` already has, and keep its last checkpoint** | One path for current, old and empty disks. It needs the job's studies as they were. |

## After a rewind

| Option | Result |
|---|---|
| Let `rewind` keep the checkpoint that it goes on from | `rewind` speaks to no server. A wrong `--snapshot` would overwrite the only true checkpoint, and a snapshot's checkpoint lacks its settlement. |
| **Ask the log about all that the drop has kept** | `state.furthest` chooses, here and for the starts of a pruned job. `rewind` writes nothing, so it cannot spoil anything by being killed. |

The count of rewinds stays, as the sign that the log must be asked. Without it, a finished model could not be restored while no server answers. The mirror and the four tables of starts also
stay, because they differ in how long they are kept and are formats on disk.

## The simulation

`tests/simulation/drops.py` runs the real lists, fingerprint and node, and deletes the files the moment that it may. It restores the servers by playing a seed again as far as the backup.
Its first 70 seeds found two losses in the fixes, which the scripts on real processes had passed:

- A drop left out a pause's checkpoint if any snapshot had as many steps. That snapshot could be of the lost time.
- A kept settlement came back only together with a later checkpoint. If the mirror already had that checkpoint, the hospital settled again without the patient, and stopped.

Random faults did not find the stale checkpoint of a rebuild in several minutes, so two of the faults are short scenes. Seven planted bugs are each found within 25 seeds.
The simulation has one hospital, and models `rewind`, `serve` and the command around the real functions. It never restores the credentials.
