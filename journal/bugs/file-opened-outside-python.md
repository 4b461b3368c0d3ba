# A file that a library opened from Rust was missing in the nodes

**What happened.** `from_pretrained(folder)` passed the test before training, and then every node failed with "Fix the
function". The files of a build are found through Python's audit hook, which does not see safetensors open
`model.safetensors`. So the run's copy of the code lacked the weights. A build that loads a file only if it exists would
even have trained from random weights, without a word.

**The fix.** `run`, `provision` and `submit` build the network once more, from a copy of the listed files, and compare the
first weights. If they differ, the folder's other files are linked back in by halves until the needed ones are left, and
the error gives the line to add.

**Rejected.** Listing every `model.safetensors` beside a `config.json` that was read would spare the user that line. But
`export` can write a hospital's own model under that very name, which would then be sent to every site with the code.

**The test** is `tests/scans/test_lacking_files.py`.
