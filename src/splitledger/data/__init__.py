"""Where a hospital's studies come from. A trunk server never imports this package.

Start with `opening.py`, which gives a hospital whichever of three kinds its job names:

    made up         synthetic.py, from the shapes in chest.py
    a public set    medmnist.py
    its own         own_studies.py. sources.py lists them, and scan_folder.py finds their files.
                    pacs.py finds them in a PACS, with pacs_images.py, pacs_search.py and
                    dicomweb.py.
                    tables.py reads the labels, with sheets.py, cells.py, names.py and patients.py.
                    images.py decodes one, with dicom.py, nifti.py, flat.py and pictures.py, and
                    decoders.py many at once. cache.py keeps the results, split.py holds some out,
                    sides.py remembers which, and fingerprint.py notices a later change.
                    manifest.py fixes a job's list, to which selection.py holds the folder.
                    drops.py has the patients who are dropped, and stand_ins.py fills their places.
                    tallies.py finds them again from the few bytes that the log has of them.
                    split_columns.py reads a table's splits, which own_splits.py and
                    marked_splits.py check.
                    answers.py and repeats.py refuse labels and rows that could mean two things.
"""
