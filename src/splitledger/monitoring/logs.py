"""A node's log: lines for people, or one JSON object a line for a collector."""

import datetime
import json
import logging
import sys
from typing import Literal

from splitledger.monitoring import escaping

LogFormat = Literal["text", "json"]

_EXTRAS = ("step_id", "reason")  # what a call may name in `extra`
started_as: list[tuple[str, LogFormat]] = []  # for a child process that is to log alike


def start_logging(node: str, form: LogFormat) -> None:
    """JSON has the standard output to itself: Python and libraries print their own on the other."""
    started_as[:] = [(node, form)]
    if form == "json":
        handler: logging.Handler = logging.StreamHandler(sys.stdout)
        handler.setFormatter(_Json(node))
    else:
        handler = text_handler(f"%(asctime)s {node}: %(message)s")
    logging.basicConfig(level=logging.INFO, handlers=[handler])


def text_handler(form: str = "%(message)s") -> logging.Handler:
    handler = logging.StreamHandler()
    handler.setFormatter(_Text(form))
    return handler


class _Text(logging.Formatter):
    """Only a traceback has several lines, so no party's words can pass for a line of the log."""

    def formatMessage(self, record: logging.LogRecord) -> str:
        return escaping.one_line(super().formatMessage(record))

    def format(self, record: logging.LogRecord) -> str:
        return escaping.lines(super().format(record))


class _Json(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        time = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        line = {
            "time": time.isoformat(timespec="milliseconds"),
            "node": self._node,
            "level": record.levelname.lower(),
            "message": record.getMessage(),
        }
        line |= {name: getattr(record, name) for name in _EXTRAS if hasattr(record, name)}
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return json.dumps(line)
