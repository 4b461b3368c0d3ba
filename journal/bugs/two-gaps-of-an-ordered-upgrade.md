# Two gaps of an ordered upgrade (open)

**How it showed.** Two earlier fixes left them, and we then showed each in a test that is expected to fail.

| What happens | Cause | Test |
|---|---|---|
| A release that lacks the codec of a hospital's DICOM files is called ready. | [The rehearsal](a-release-without-the-scans-reader-was-ready.md) decodes no file of a folder. | `test_a_rehearsal_finds_that_a_folder_needs_a_codec` in `tests/operating/test_later_releases.py` |
| A member that missed the order cannot renew its certificate until it has switched. | A server tells [a caller on another wire](a-late-member-heard-no-revocation.md) the order and the revocations, and takes no request from it. | `test_a_member_on_an_earlier_wire_may_ask_for_a_renewal` in `tests/contracts/test_network.py` |

**Fix.** None yet. Installing the codec, or the release, ends each.
