"""A file of a network's code that defines no layer."""


def rows(maps):
    return maps.reshape(len(maps), -1)
