# `start.run` could silently mean another job

**How it showed.** A tester of the operator's tools found it. The alliance's folder and one of its jobs were both called
`chest`. A job with `start.run = "chest"` began from the weights of job `first`. By reading, a path to any other folder
counted by its last part alone.

**Cause.** The name was turned into a path, which was compared with the kit's folder before any job's name.

**Fix.** A bare name that is a job's means that job. A path must be the kit, or a job's folder in it.

**Test.** `tests/installation/test_naming_a_start.py`.

**Cost.** None.
