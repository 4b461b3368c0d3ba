# An installed network was refused if a link led to its library folder

**How it showed.** A tester of the fixes found it. The network lay in the project's own `.venv`, which Python reached
through the link `lib64`.

**Cause.** [The refusal of linked files](a-link-let-code-past-the-gate.md) also applied to installed code below
`network.path`.

**Fix.** It applies only to code that is imported from that folder itself.

**Test.** `test_an_installed_network_may_lie_behind_a_link` in `tests/scans/test_own_code.py`.

**Cost.** None.
