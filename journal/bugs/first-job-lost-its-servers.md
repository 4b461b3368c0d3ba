# A hospital could not reach the first job once the servers in its node file had left

**How it showed.** The job `first` had finished, and the servers that ran it were replaced by later ones, which kept it. A
hospital's `serve` knew those servers from the queue. But its `evaluate`, and the process that rebuilds its model, dialled
only the servers that had left.

**Cause.** `serve` writes the present servers into each later job's node file. The first job's node file is the site's own,
and is never written.

**Fix.** `serve` notes the servers in `jobs/.queue/servers.json`, and whatever opens the kit adds them to those of the node
file. The queue itself does not read that note.

**Test.** `tests/installation/test_duties.py`,
`test_a_site_looks_for_the_first_job_at_the_servers_that_came_after_its_node_file`.

**Cost.** One more small file in a hospital's kit.

**Tried and failed.** At first `serve` wrote the note only once the first job was closed. A reader of that fix found that
a hospital which lost its disk while the job still ran would know only the servers of its node file.
