# An unread remark, a `Dataset`'s numbers for its classes, and its `chdir`

**Who found it.** An independent test of hospitals' tables and code. It showed the first and the last, and suspected the second.

| What happened | The cause | The fix |
|---|---|---|
| A cell with `Pacemaker` and `Report pending` was trained as free of every finding. | The remark counted only if the cell named nothing else. | In a new job, what such a cell does not name is unknown. A plain `not read` beside one of the job's findings is still taken for a second reader's. |
| With `findings = ["normal", "covid"]`, an `ImageFolder` swapped the two classes. | It numbers its classes by the alphabet. | A new job refuses a `Dataset` whose `class_to_idx` contradicts the job. We do not renumber, as a subclass may have done so already. |
| `predict --out scores.csv` wrote into the `Dataset`'s folder, and left the old file. | The `Dataset`'s function called `os.chdir`. | That code keeps a working folder of its own, which holds only while it runs. |

**The tests.** `test_an_unread_study_lacks_no_finding_unless_another_reader_may_have_read_it`, `test_classes_that_a_dataset_numbers_otherwise_than_the_job_are_refused` and
`test_a_dataset_changes_only_its_own_working_folder`.
