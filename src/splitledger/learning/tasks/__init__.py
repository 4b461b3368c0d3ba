"""What a network is trained to do. Nothing outside this package depends on which task that is.

task.py          `Task`: the labels' shape, the loss, the metrics and the outputs
findings.py      any number of findings, each present or absent. This is the default.
classes.py       one class among several
regression.py    a measurement for each finding
segmentation.py  a class for each pixel
"""
