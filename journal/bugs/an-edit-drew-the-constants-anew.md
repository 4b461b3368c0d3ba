# After an edit of the network, `[start]` gave the earlier weights other constants

**How it showed.** A reader of the code found it. A model had a fixed random projection. Its code was given one more line,
which drew the first values of a bias. A job that started from the earlier weights then had another projection, which
[those weights do not fit](start-drew-the-constants-anew.md), and nothing was said.

**Cause.** All that a build draws comes from one stream, so one more draw changes every later one. The check of the
constants built only the new job's code.

**Fix.** If the new network holds a constant that follows the seed, and its code or options differ, `run` and `submit`
build the earlier job's code too. They refuse the job if one of its constants has given way to a random one of the same shape. Other edits pass.

**Test.** `tests/scans/test_inherited_models.py`: `test_an_edit_is_refused_only_if_it_would_draw_a_constant_anew` and the
test that follows it.

**Cost.** The network is built two or three more times, and `submit` may run the earlier job's code. The check sees only
tensors and arrays that a layer holds, and not a plain number or what a closure holds. If the earlier code is no longer at hand,
as when an installed package has been upgraded, nothing is compared.
