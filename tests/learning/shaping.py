"""A file of a network's code from which only a class is imported, and that class is no layer."""


class Shapes:
    @staticmethod
    def rows(maps):
        return maps.reshape(len(maps), -1)
