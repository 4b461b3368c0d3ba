"""What people see of a run. Nothing here changes one.

There are three places to see it:

    terminal/  what the commands print: a run's progress, `status`, `egress` and `leakage`
    report/    report.json and curves.png, written once a run has finished
    web/       the web page and the metrics of `splitledger console`

`certificates.py` words the warnings that the terminal and the page both show.
"""
