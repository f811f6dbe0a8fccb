"""Saved verdicts take little room, and come back as they were under every later release."""

import hashlib
import lzma
import random
from pathlib import Path

import pytest

from rbfoundry.catalog.records import VerdictRecord, decode
from rbfoundry.catalog.verdicts import packing
from rbfoundry.catalog.verdicts.parcels import unwrap, wrap

FAILURES = Path(__file__).parents[2] / "testbed" / "data" / "failures.msgpack.xz"
SAVED = "28b52ffd22419c0e710000f5f6f7f8f9fafbfcc100c101c108"


def test_any_bytes_come_back_as_they_were():
    chance, pieces = (
        random.Random(0),
        [*(piece for pair in packing._SHORT_FORMS for piece in pair), b"\0", b"]"],
    )
    for _ in range(2000):
        plain = b"".join(chance.choices(pieces, k=chance.randrange(8)))
        assert packing.unpack(packing.pack(plain, 1)) == plain


def test_the_dictionary_and_the_phrases_never_change():
    assert hashlib.sha256(packing._DICTIONARY).hexdigest()[:16] == "0a158366ce9c19df"
    assert packing.unpack(bytes.fromhex(SAVED)) == b"".join(packing._PHRASES) + b"\xc1\xf5\xfc"


@pytest.mark.parametrize("together", [1, packing.FEW_VERDICTS, packing.FEW_VERDICTS + 1])
def test_real_failures_come_back_whole_and_are_small_even_alone(together):
    failures = decode(lzma.decompress(FAILURES.read_bytes()), list[VerdictRecord])[::4]
    batches = [failures[at : at + together] for at in range(0, len(failures), together)]
    contents = [wrap(batch, [None] * len(batch), compress=True)[0].content for batch in batches]
    assert [unwrap(content, ()) for content in contents] == batches
    assert together > packing.FEW_VERDICTS or sum(map(len, contents)) / len(failures) < 325
