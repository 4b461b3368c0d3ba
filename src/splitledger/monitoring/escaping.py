"""Makes what another party wrote safe to print.

A control character can move a terminal's cursor, or hide the text that follows it.
"""

import re


def one_line(text: str) -> str:
    """Each character that is not printable is spelt out, as Python would write it."""
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


def lines(text: str) -> str:
    """For a message that may have line breaks of its own."""
    return "\n".join(map(one_line, text.split("\n")))


def indented(text: str) -> str:
    """All lines but the first are indented, so that none can pass for a message of its own."""
    return re.sub(r"\n(?! )", "\n  ", lines(text))
