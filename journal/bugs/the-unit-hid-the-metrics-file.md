# The systemd unit hid the metrics file

**How it showed.** An independent test with Prometheus found it. A dead hospital raised no alert.

**Cause.** The unit's umask gave each new file mode 600.

**Fix.** The file always has mode 644, and its folder limits who reads it.

**Test.** `tests/boundary/test_whole_record.py`.
