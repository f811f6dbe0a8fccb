"""Studies over HTTP, on a real cluster."""

import base64
import io
import time

import urllib3
from xlsxwriter import Workbook

from tests.study.workbooks import ring

PATIENCE_SECONDS = 300


def call(cluster, method, path, body=None, token=None, at=0):
    """Waits through a time in which the cluster does not answer."""
    url, headers = (
        f"{cluster.addresses[at]}/api/v1/{path}",
        {"Authorization": f"Bearer {token or cluster.token}"},
    )
    while (reply := urllib3.request(method, url, json=body, headers=headers, timeout=90)).status == 503:
        time.sleep(0.1)
    assert reply.status == 200, reply.data
    return reply.json()


def until(read, what):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (value := read()):
        assert time.monotonic() < deadline, f"it never came about that {what}"
        time.sleep(0.05)
    return value


def ended(cluster, name, body=None, **options):
    if body is not None:
        call(cluster, "PUT", f"studies/{name}", body, **options)

    def read():
        study = call(cluster, "GET", f"studies/{name}?wait=10", **options)
        return study["state"] != "running" and study

    return until(read, f"study {name} ended")


def group(name, sizes, faults, **options):
    return {"name": name, "network": ring(sizes, faults, **options).network, "faults": [faults]}


QUICK, SLOW = group("Quick", [1, 1, 1], "crash:1"), group("Slow", [3, 3, 3], "byzantine:2")
"""The first one's plans are optimal, and end its search at once. The second is searched for all its time."""


def workbook(controllers, links, more=lambda book: None):
    data = io.BytesIO()
    with Workbook(data, {"in_memory": True}) as book:
        for name, header, rows in (
            ("Controllers", ("Group", "Controller", "Substation", "Must survive"), controllers),
            ("Links", ("From", "To", "Price", "Delay (ms)"), links),
        ):
            sheet = book.add_worksheet(name)
            for at, row in enumerate([header, *rows]):
                sheet.write_row(at, 0, row)
        more(book)
    return data.getvalue()


def sent(data):
    return {"workbook": base64.b64encode(data).decode()}
