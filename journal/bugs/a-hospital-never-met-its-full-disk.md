# A hospital never met its full disk

`test_faulty_machines` failed once under load, because the hospital's log did not speak of a full disk. The test filled
the disks of a hospital and of the coordinator for two seconds. The hospital had only its first step open, and that step
waited until another coordinator was elected, 2.1 s after the first write had failed. So the hospital had nothing to
write while its disk was full. The step was saved 2.9 s after it was submitted, and the run finished.

The test was wrong to assume that a node writes in any two seconds. Each of the hospital's two disk faults now lasts as
long as before, and then until the hospital has complained of it. The assertions are the same.
