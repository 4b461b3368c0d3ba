"""What a network is trained to do. Nothing outside this package depends on which task that is.

task.py          `Task`: the labels' shape, the loss, the metrics and the outputs
ranking.py       what a paper says of the probabilities of one finding
showing.py       how a task says what its figures mean, and what to draw
findings.py      any number of findings, each present or absent. This is the default.
classes.py       one class among several
regression.py    a measurement for each finding
segmentation.py  a class for each pixel
"""
