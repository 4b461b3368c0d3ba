# A link in a kit let unreviewed code past the import gate

**How it showed.** A tester of the fixes found it. It broke B8 in two ways. A `network.path` with `..` after a link was
spelt like the site's installed packages, which switched the gate off. And if `network/` was a link, reviewed code that
put its own real folder on Python's path got files that the digest does not cover.

**Cause.** The gate compared folders by their spelling alone.

**Fix.** The first path is refused. The gate also holds the folder under its real name.

**Test.** `test_no_link_lets_unreviewed_code_past_the_gate` in `tests/scans/test_own_code.py`.

**Cost.** None.

**Tried and failed.** A tester of that fix got past it with a reviewed file that was itself a link out of the folder,
which is now refused. The fix had also shut out a site's `Dataset` in the folder to which `network/` was linked, which
is now let in. The last two tests of that file show both.

The next tester did the same with a link inside the folder, which moves the file's parents. So no reviewed Python file
may be a link at all. That also refuses a folder of links, as Kubernetes mounts one.
