"""How every role logs and exposes metrics: JSON lines on standard error, and Prometheus's text format."""

import contextlib
import json
import logging
import socket
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from datetime import datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Any, NamedTuple

LOG_BYTES = 16 << 20
READY, READY_MEANS = "ready", "1 while this process can do its role's work"
"""The sample by which a metrics port answers the readiness probe."""

_TAIL_BYTES = 64 << 10
_STANDARD = {*logging.makeLogRecord({}).__dict__, "message", "asctime", "taskName"}


class _JsonLines(logging.Formatter):
    def __init__(self, process: str) -> None:
        super().__init__()
        self._process = process

    def format(self, record: logging.LogRecord) -> str:
        stamp = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(record.created))
        line: dict[str, Any] = {
            "time": f"{stamp}.{int(record.msecs):03}Z",
            "level": record.levelname.lower(),
            "process": self._process,
            "event": record.getMessage(),
        }
        line |= {name: value for name, value in record.__dict__.items() if name not in _STANDARD}
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)


def start_logging(process: str, folder: Path | None = None) -> None:
    """Log to standard error, or to a file in `folder` of which the last two parts are kept."""
    handler: logging.Handler = logging.StreamHandler(sys.stderr)
    if folder is not None:
        handler = RotatingFileHandler(
            folder / f"{process}.log", maxBytes=LOG_BYTES, backupCount=1, delay=True
        )
    handler.setFormatter(_JsonLines(process))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


class Sample(NamedTuple):
    """A name that ends in `_total` is a counter, and any other a gauge."""

    name: str
    about: str
    value: float
    labels: Mapping[str, str] = {}


Sampler = Callable[[], Iterable[Sample]]


def serve_metrics(listener: socket.socket | None, sampler: Sampler, credentials: Path) -> None:
    if listener is not None:
        from rbfoundry.net import metrics  # It takes 0.1 s to load, and a command's own cluster does without.

        metrics.serve(listener, sampler, credentials)


def first_error(folder: Path, since: float) -> str | None:
    """The earliest error near the end of any log in `folder` that was written to since then."""
    errors = []
    for file in folder.glob("*.log"):
        with contextlib.suppress(OSError), open(file, "rb") as log:
            log.seek(max(0, file.stat().st_size - _TAIL_BYTES))
            for text in log:
                with contextlib.suppress(ValueError, KeyError, TypeError):
                    line = json.loads(text)
                    if line["level"] == "error" and datetime.fromisoformat(line["time"]).timestamp() >= since:
                        cause = (line.get("exception") or line["event"]).splitlines()[-1]
                        errors.append((line["time"], f"{line['process']}: {cause}"))
    return min(errors)[1] if errors else None
