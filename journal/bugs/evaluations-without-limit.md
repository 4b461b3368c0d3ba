# A lying server got any number of evaluations from `serve`

**How it showed.** A server confirmed no evaluation. Each time that `serve` tried again, the hospital shared a new one,
from features and a snapshot of the server's choice.

**Cause.** `serve` ran `evaluate` until it succeeded, and `evaluate` remembered nothing.

**Fix.** The first evaluation that `serve` is to share of a job is stored with the credentials before it is sent. Each
later try sends that one, unless `fewest_shared_patients` has changed.

**Test.** `tests/installation/test_lying_servers.py`: `test_serve_shares_one_evaluation_however_often_it_has_to_try`.

**Cost.** One small file for each job. A person who runs `evaluate` still shares a new evaluation each time.
