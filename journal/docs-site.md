# A searchable site for the documentation

**The problem.** The documentation was 27 Markdown files in one folder. It had no search, and the Python API was
described in tables that repeated the docstrings. The pages must stay readable in the repository, and they link to the
journal, the examples and the source. The repository has no public address to which a site could send those links.

**The decision.** Sphinx builds the site, with MyST for Markdown and the Furo theme. `docs/conf.py` gives Sphinx the
whole repository, and `make test` fails on any warning.

## Options

| tool | version | its own status | what we found |
|---|---|---|---|
| MkDocs with Material | 1.6.1 and 9.8.4 | | Not tried. MkDocs has had no release since 1.6.1, of August 2024. Material's authors have put it into maintenance, and now work on Zensical. |
| Zensical | 0.1.9 | no stable version yet | With a default configuration it built the pages in 2 s. But `--strict` failed with 84 warnings, for links to pages outside `docs/`, and every page loaded fonts from Google. We did not try to configure those away. |
| **Sphinx, MyST and Furo** | 9.0.4, 5.2.1 and 2025.12.19 | stable | It builds the docs and the journal with no warning in about 15 s of one core. The site loads nothing from other hosts. |

Zensical is much quicker, and may be the better choice once it is stable. The pages use nothing of Sphinx's own syntax, so
only `docs/conf.py` would have to be replaced.

## What the configuration adds

| need | chosen | rejected |
|---|---|---|
| links to files outside `docs/` | Other Markdown files are built as pages, and each linked source file gets a highlighted page. | Links to a hosting service, which would need a fixed address. MyST's default, which downloads the file and cannot link to a folder. |
| the menu | It is made from the tables in `docs/index.md`. | `toctree` blocks in the pages. The repository would show them as code, and every page would be listed twice. |
| the Python API | A comment such as `<!-- autoclass: splitledger.Task -->` becomes an autodoc directive. In the repository, the page shows a table of links to the source. | A generated page that is committed, which every change to a docstring would make stale. |
| search | The journal is left out of the search. | Searching everything. The journal describes designs that were removed, and has more pages than the docs. |

`constraints.txt` pins the four packages, because a new version can bring a new warning.
