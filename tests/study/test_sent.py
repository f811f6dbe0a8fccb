"""What a coordinator refuses in a study that it is sent."""

import os

import pytest
from msgspec import convert

from rbfoundry.core.errors import InputError
from rbfoundry.study import sent
from tests.study.sending import QUICK


@pytest.mark.parametrize(
    ("fields", "said"),
    [
        ({"links": [{"ends": ["s0", "s1"], "exist": True}]}, "unknown field 'exist'"),
        ({"links": [{"ends": ["s0", "s0"]}]}, "from s0 to itself"),
        ({"links": [{"ends": ["s0", "s1"], "rent": "1e-99999999"}]}, "too many digits"),
        ({"name": " "}, "has no name"),
        ({"network": "#" * 70_000}, "the network of Quick: .*longer than the limit"),
    ],
)
def test_a_bad_group(fields, said):
    question = convert(body := {"groups": [QUICK | fields]}, sent.StudyQuestion)
    with pytest.raises(InputError, match=said):
        sent.require_savable(question, body)
        sent.designs_of(question)


def test_a_workbook_is_read_from_no_disk(monkeypatch):
    """A cancel kills the process that reads it, which could then delete nothing."""

    def read(path, *_, **__):
        raise InputError(f"{path} is at {os.readlink(path)}")

    monkeypatch.setattr(sent, "read_inventory", read)
    with pytest.raises(InputError, match=r"^grid\.xlsx is at /memfd:"):
        sent.designs_of(sent.StudyQuestion(workbook=b"x", label="grid.xlsx"))
