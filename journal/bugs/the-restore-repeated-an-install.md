# The runbook's restore repeated an install that cannot work

**How it showed.** An independent test of the operator's tools found it. The command said that no key matches.

**Cause.** The key was made after the backup.

**Fix.** The runbook says to renew the certificate again.

**Test.** None, as only the page changed.
