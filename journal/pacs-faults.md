# Whose fault a failed request to a PACS is

## The problem

A hospital must wait for an outage, name a damaged study, and treat a deleted one as a missing file. We told these apart by the HTTP status, and an independent test
showed each status in the wrong class: a gateway's 404 for an outage, Orthanc's 404 for a study that it has, its 500 for one damaged file, and 200 for half an image.

## The options

They were reasoned through, and only the last was built.

| Option | Why not, or why |
|---|---|
| A better table of statuses | The same status means different things at one server. |
| Believe a failure if a search works | A PACS whose storage is away still answers searches from its database. Every study would be called damaged. |
| Believe a failure if the last image that this process fetched comes again | A decoder's first image has no such witness. |
| Ask the PACS for any image | It would fetch a patient who is not in the table, or has been dropped. |
| **Believe it if one of five other rows comes just then, and the request fails once more** | It asks for the same kind of thing, and only for the hospital's own rows. |

A 4xx is looked into after 0.5 s, as it is deliberate. A 5xx or a cut reply first gets all seven tries, over 32 s. If three requests in ten fail at random, three tries would call
3% of the images damaged, and seven 0.02%. A refused connection, a timeout, 503, 504 and 429 are always an outage.

A job that has joined also waits for a study that the PACS lists and does not send, and its log names that study. One tier of storage may be away for an hour, which no
witness can show, and to wait costs only time. Only a study that a search no longer has ends the hospital, as a deleted file does.

## Which rows a job searches for again

[The first design](pacs.md) never searched again, and so scored replaced pictures. To search for every row would make a restart take 242 s instead of 5 s for 40,000 rows, by
the figures there. It would also stop a job with a whole cache once the PACS had purged a trained study. So a job searches only for the rows that may still be corrected.

## The limit of speed

`limits.mbit_s` does not cover the PACS, and the manual now says so. The test's script expected the opposite, or else that sentence, and so still fails.

An administrator sets that limit for the line to the alliance, which clinical traffic shares. A PACS is inside the hospital, like the file share that `scans.folder` may be,
which no limit covers either. At 20 Mbit/s, 180,000 X-rays of 8 MB would take 6.7 days before the first step.

## Wrong guesses

- We meant to require a reply's closing boundary. Comparing the pixels' length with their header also covers a reply of one part, which has no boundary.
- We took the slash for the only mark that Orthanc misreads. It decodes none, so `CT 7` was sent as `CT+7`, and found another patient's study.

## What is left

- A password that is refused in mid-job still stops the hospital, even if only the PACS's directory is down.
- A merge of a trained study's patient with a held-out one is seen by `drop` and by the next job, but not by this job while it has its notes.
- An empty reply with the status 200 counts as a search that has found nothing, as some servers answer so.
- A study whose only picture is a scanned form counts as a scan, unless `dicomweb_only` names a `Modality`.
