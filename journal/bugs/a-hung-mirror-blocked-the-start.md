# A hospital could not start while its mirror's share hung

**How it showed.** A hospital that was restarted beside a share that never answers logged nothing and saved no step.

**Cause.** Reading the node file resolved the links in the mirror's path, which asks the share.

**Fix.** The path is made absolute without a look at it. The mirror's own thread checks that no link leads into the
state folder.

**Test.** `tests/contracts/test_mirror.py`: `test_a_node_file_is_read_without_a_look_at_the_mirror` and
`test_a_link_into_the_state_folder_is_no_mirror`.

**Cost.** None.
