"""The corpus of inventories, and what it means to read one of them wrongly."""

import lzma
import zipfile
from functools import cache
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory


def confirmed(path, options):
    """The file as it is read once each column of codes is called harmless, which is to hide nothing else."""
    inventory = read_inventory(path, ReadOptions(**options))
    if codes := {one.key: "harmless" for one in inventory.questions if one.key[0] == "codes"}:
        return read_inventory(path, ReadOptions(**options | {"answers": options.get("answers", {}) | codes}))
    return inventory


def wrongs(case, path):
    if "parts" in case:
        with zipfile.ZipFile(path, "w") as archive:
            for name, text in case["parts"].items():
                archive.writestr(name, text.encode("latin-1"))
    else:
        path.write_bytes(case["bytes"].encode("latin-1"))
    try:
        groups = confirmed(path, case["options"]).groups
    except InputError as error:
        return [str(error)] * case["clear"]
    read = {one.name: [one.n, one.fault, one.budget, one.max_steps] for one in groups if not one.problem}
    found = [
        f"{name} is read as {values}" for name, values in read.items() if case["right"].get(name) != values
    ]
    absent = {*case["right"], *case["doubted"]} - {one.name for one in groups}
    found += [f"{name} is missing" for name in absent if read]
    return found + [one.problem for one in groups if one.problem and case["clear"]]


@cache
def lines():
    return lzma.decompress((Path(__file__).parent / "data/corpus.jsonl.xz").read_bytes()).splitlines()
