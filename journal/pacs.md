# Scans in a PACS

## The problem

A hospital's scans are in its PACS. In a trial, a researcher wrote a `Dataset` that fetched them over DICOMweb. That bypassed all of our DICOM preparation. For
280 studies `run` made 1,184 requests, and evaluating 28 of them made 576 more. A URL in `scans.folder` gave "No such file or directory".

The options below were reasoned through, and only those in bold were built.

## What is kept

| Option | Why not, or why |
|---|---|
| Copy the originals into a folder, and read that | It is the least code. But 180,000 X-rays of 8 MB are 1.4 TB, and a drop would have to delete files too. |
| Fetch each image into a temporary file | A killed decoder leaves a patient's image in the temporary folder. |
| **Hand the fetched data set to the code that reads files, and keep the decoded scan and a note of the search** | 68 KiB a study for the stand-in. A job with another `input_shape` fetches everything again. |

The image is asked for in its stored transfer syntax, so our decoders see what they would see in a file. Ten of pydicom's files, a CT series, a mask and whole
jobs give the same bits from Orthanc as from a folder. The *order* of the studies follows their names, so it is the same only if the files are named alike.

A note is an entry of the cache with its scan's marks. So `drop` deletes it with no further code, and works while the PACS is down.

## When the PACS is asked

[This has since changed](pacs-faults.md) for the rows that may be corrected. To trust the notes for ever would let a new job train on a study that has been deleted, or split a patient whose two IDs have been merged. To ask at every start
would make a running job depend on the PACS. So **a job that has [fixed its list](fixed-lists.md) goes by the notes, and anything else searches again.**

A study may gain a series after a job has listed it, as when another program adds its results. The row would then be ambiguous. So the digest of a scan's "file" is
that of its images' UIDs. The manifest already keeps that digest, and so it says which image the row meant, even after the cache is lost.

## Who sets the address

| Option | Why not, or why |
|---|---|
| A password in the URL, or in `[scans]` | Node files are copied for each job, and job files are passed on. |
| A key that names a file with the password | A hospital may type `describe` or `baseline` on an author's job file. That file could then name the hospital's login beside the author's address. |
| Refuse the key in each place where a job file is read | There are over twenty, and kits, baselines and SCANS files besides. |
| **A list of addresses with their logins, at a place that no file can name** | One check, where the client is made. |

The list is in `/etc`, since the service cannot see a home folder. No redirect is followed, and no proxy of the environment is used. A real kit is provisioned
without the key, and `certificate request` refuses a new kit that has it.

## Paging cannot be trusted

We expected a PACS to cap a page and serve the rest at an offset. Orthanc 1.10.1 with `LimitFindInstances = 7` gives 8 results in all, then an empty page, and no
error. The library's `get_remaining` would take a CT of 20 slices for one of 8, and a missing end of a series leaves no gap to notice. So the images are counted
against the study's own number, and its whole headers are fetched if they fall short. A row that a list of UIDs lacks is asked for again.

## What it costs

`python -m tests.scans.time_pacs FOLDER STUDIES SIDE REPEATS` times a hospital's opening of its studies, for the stand-in. Orthanc and splitledger shared **one
core** of a busy AMD EPYC (Zen 5, AVX-512), over loopback. The pixels are random, with 12 bits. The folder and the PACS took turns, and gave the same digest for the 200.
The large run was stopped before that comparison, and before `describe`.

| Seconds | 200 X-rays of 1024 × 1024, three runs | 40,000 of 32 × 32, one run |
|---|---|---|
| Folder, cold | 5.7, 5.7, 4.8 | 107 |
| PACS, cold | 9.3, 8.3, 8.3 | 1,181 |
| Folder, cached, a new job | 0.04, 0.04, 0.02 | 4.3 |
| PACS, cached, a new job | 0.51, 0.42, 0.56 | 242 |
| Folder, cached, a restart | 0.04, 0.04, 0.03 | 6.2 |
| PACS, cached, a restart, with no request | 0.03, 0.04, 0.04 | 5.3 |

- **Asking for no gzip** took the 200 cold studies from 28.7, 28.0 and 28.3 s to the figures above. `requests` offers gzip by default, and Orthanc spent about 100 ms
  on each image. Real X-rays shrink more than random ones, so on a link below about 100 Mbit/s this may be the wrong choice.
- **Lists of 25 UIDs** cost 0.8 ms a study at an Orthanc with 112 images, and single searches 6.2 ms. With 40,000 studies, and beside a running fetch, a list took
  78 to 96 ms, and a single search 41 to 60 ms. So Orthanc slows as it fills. It used most of the core in the large run.
- **Accession numbers** cannot be listed, so each costs a search. `describe` of the 200 took 0.4 to 0.6 s by UID, and 1.8 to 2.3 s by accession number. It took
  0.6 to 0.7 s once we no longer asked for a second page after a single result, but the machine's load may have changed too.
- **Our own listing grows linearly.** We replaced the client with a stand-in in the same process, which answers at once, and fetched no image. With 11,250, 45,000 and 180,000 rows,
  a new job's listing took 494, 578 and 387 µs of processor time a row, with 0.08 requests a row. A restart after 3% were dropped took 102, 129 and 111 µs, with none. Each ran once.

## What went wrong

- An empty cell became a search for every study, as DICOM reads an empty value so. The check that a reply has only what was asked for caught it.
- `replay` and `leakage` of a run's folder decode all files again, and so fetched every image again. They now share the hospital's cache if the scans are in a PACS.
- The check for a stray quotation mark took a UID's last number for a file's suffix, and so missed swallowed rows.
- In 82 respelt tables and 52 respelt TOML files, nothing was misread and nothing crashed. A SCANS file named `.TOML` is taken for a folder, as it was before.

## What is left

- Only Orthanc was tried. Other servers' manners were played by a relay before it. No real PACS was timed over a real link, on several cores, or at 180,000 studies.
- A study that still has several series after `dicomweb_only` is refused. No key takes the first or the last, or skips it, and a message lists only 100.
- One row is one view. A study with several views needs a row for each, by `SOPInstanceUID`. A job whose rows outnumber `network.views` searches for the surplus
  rows at every start.
- `describe` does not notice a series of several images for a 2D network. A series is fetched slice by slice.
- An image that is overwritten under its UID is not noticed while it is cached. A new address fetches everything again.
- `evaluate MODEL SCANS`, `predict` and `fit` keep no cache, as for files.
- There is no client certificate, no proxy, and no OAuth flow. Another program may renew the token in the list.
- A login that is refused in mid-job stops the hospital with a message. While a hospital that starts waits for its PACS, only its log says so.
- `drop` finds a note by the header's patient or by its scan. It misses that of an ambiguous row whose patient only the table names.
- `provision` leaves `dicomweb` and `dicomweb_only` out of a real alliance's kits without a word, as it does `folder`. A trial kit gets no masks if `labels` is set.
- `baseline --trunk` was tried on the stand-in only. For a newcomer to a job with `one_model`, the `export` that its message names writes the whole model instead.
- A new job searches for every row at least twice under `run`: once in the check, and once as the hospital starts.
- Not run: the whole suite, `make test` on a machine without Orthanc, the docs' site and their typed commands, and the checks of the promises with a PACS.
