"""The ways in which a command ends with a message and no traceback."""


class BadInputError(Exception):
    """The user must mend something first. The message names the file, the field and the mend."""


class FatalError(Exception):
    """Going on could give a wrong answer, or can never succeed. Restarting will not help."""


class DrainedError(FatalError):
    """A trunk server has left the run as it was asked to, so its command succeeds."""
