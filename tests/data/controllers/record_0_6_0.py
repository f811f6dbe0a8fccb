"""Made 0.6.0.tar.xz. Run it from the root of a checkout of that release, with PYTHONPATH=src:.

The group has been through a change and a closing. c lacks "two", and only a has "three".
"""

import json
import tarfile
import tempfile
from pathlib import Path

import msgspec

from rbfoundry.controller.disk import Disk
from tests.controller.machine.rig import Rig

rig, work = Rig("abc"), Path(tempfile.mkdtemp())
for name in "abc":
    rig.start(name, Disk(work / name), after=0, first_start=True)
rig.connect("abc")
for origin in "abc":
    rig[origin].broadcast(b"one of " + origin.encode())
    rig.run(5)
    rig.certify("abc", close=origin == "c")
    rig.give("a")
    rig.run(5)
for name, payload in ("c", b"two"), ("b", b"three"):
    rig.cut(name)
    rig["a"].broadcast(payload)
    rig.run(5)
(work / "events.json").write_text(json.dumps(msgspec.to_builtins(rig.events)))
with tarfile.open("0.6.0.tar.xz", "w:xz") as archive:
    archive.add(work, ".")
