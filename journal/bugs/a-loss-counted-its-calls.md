# A loss counted its calls

**Found by** an independent test of researchers' interfaces.

**How it showed.** A loss took up class weights after 30 calls. `run` succeeded, and `replay` failed.

**Cause.** Only the model was checked for what it keeps, and the loss was compared over just two calls.

**Fix.** The check calls the loss three times, the first and the last time alike. It refuses a new job if any number or tensor
differs afterwards that the loss reaches through attributes, containers, closures or globals.

**Test.** `tests/learning/test_what_users_mean.py`.

**Cost.** A loss that only counts or adds up for a log is refused too, as such a `forward` is. A list that grows is accepted if the
loss gives the same with 100,000 more items in it. A count inside an iterator is not caught.
