# A hospital said nothing while it finished

**How it showed.** Seed 2020007016 of the simulation found it, on a7532801. After the final snapshot was marked, a hospital settled its
model, made way for the others, scored and shared its score. Two servers failed meanwhile. That took over 10 s, and its file `waiting` was empty.

**Cause.** A wait is said once it has lasted 3 s. These were four waits of 2 to 2.5 s in a row. A large held-out set would have been
silent for minutes without any fault, as each of its passes is a wait of its own. [An earlier fix](a-hospital-measured-in-silence.md) had covered only the first stage.

**Fix.** Everything from the final snapshot's mark to the hospital's end is one wait, whose words follow the stage. It replaces the two waits of single stages.

**Test.** `test_it_says_why_it_has_not_finished_although_each_wait_is_short`. Later changes have shifted the seed's draws. It passes on a7532801 with only this fix added.

**Cost.** None.
