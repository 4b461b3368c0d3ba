# A step of over 2 GiB was accepted, and never saved

**How it showed.** An independent test of large sizes found it. With 64 MiB of activations a study and a batch of 33,
every step was refused as `server-lost`, and `run` went on.

**Cause.** No check compared the cuts with the largest payload of a message.

**Fix.** `run`, `provision` and `submit` refuse a new job that would send 2 GiB or more across either cut, and name the
largest `batch_size` that fits. Larger frames would need wider sizes in several messages, for steps that no hospital's
link could carry.

**Test.** `tests/operating/test_large_steps.py`.

**Cost.** A sparse cut is judged with no value left out.
