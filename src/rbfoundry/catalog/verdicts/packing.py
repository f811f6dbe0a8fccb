"""Compresses the content of a parcel, and gives back the same bytes.

Most parcels hold one verdict, which has little to repeat. So zstd starts from a dictionary of what verdicts
have in common, and the phrases of a trace are shortened first. Saved verdicts depend on both, so neither may
ever change. A better dictionary would go beside this one, since each frame names its own.
"""

from functools import cache
from pathlib import Path

import zstandard

FEW_VERDICTS = 8
"""Only a flood makes larger parcels. They do without the dictionary, in a sixth of the time."""
LEVEL = 6

_PHRASES = (
    b'},{"do":"receive","node":',
    b'},{"do":"send","node":',
    b'},{"do":"deliver","node":',
    b',"from":',
    b',"to":[',
    b'],"type":"',
    b',"type":"',
    b'","value":',
)
_SIGNS = [bytes([0xF5 + number]) for number in range(len(_PHRASES))]
_ESCAPES = [(sign, b"\xc1" + bytes([number])) for number, sign in enumerate([b"\xc1", *_SIGNS])]
_SHORT_FORMS = [*_ESCAPES, *zip(_PHRASES, _SIGNS, strict=True)]
"""No text has these signs. A note or a number may, so they are escaped first and restored last."""
_DICTIONARY = Path(__file__).with_name("packing.dictionary").read_bytes()


@cache
def _dictionary() -> zstandard.ZstdCompressionDict:
    (dictionary := zstandard.ZstdCompressionDict(_DICTIONARY)).precompute_compress(LEVEL)
    return dictionary


def shortened(plain: bytes) -> bytes:
    for phrase, short in _SHORT_FORMS:
        plain = plain.replace(phrase, short)
    return plain


def pack(plain: bytes, verdicts: int) -> bytes:
    if verdicts > FEW_VERDICTS:
        return zstandard.compress(plain, 1)
    return zstandard.ZstdCompressor(dict_data=_dictionary()).compress(shortened(plain))


def unpack(content: bytes) -> bytes:
    """It also takes content that was never compressed."""
    if not content.startswith(zstandard.FRAME_HEADER):
        return content
    if not zstandard.get_frame_parameters(content).dict_id:
        return zstandard.decompress(content)
    plain = zstandard.ZstdDecompressor(_dictionary()).decompress(content)
    for phrase, short in reversed(_SHORT_FORMS):
        plain = plain.replace(short, phrase)
    return plain
