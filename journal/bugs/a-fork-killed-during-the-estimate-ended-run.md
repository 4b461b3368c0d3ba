# A fork that was killed during the estimate ended `run`

**Symptom.** With `numerics.threads_a_pass = 2`, `run` ended with status 1 before it had started a node, because a worker process had been
killed. No release had this.

**Cause.** `run` times such a trunk in forks, and let the loss of one through as an error.

**Fix.** `run` says that it could not estimate the time, and goes on.
