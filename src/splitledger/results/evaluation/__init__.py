"""`splitledger evaluate`: how good a hospital's model is on its held-out studies, for a paper.

The task says what is measured and drawn, so nothing here depends on which task that is.

    site.py      predicts one hospital's held-out studies, and measures them with intervals
    alliance.py  what a hospital may share of that, and the table that is made of what they share
    tables.py    both as rows of text, for the screen, for CSV and for the page
    page.py      one file for a browser, with plots
    files.py     writes those, and replaces no other results
    external.py  measures an exported model instead, on the studies that cohort.py chooses
    command.py   which of those a run's folder, a hospital's kit or an operator's gets
"""
