"""Records what release 0.8.0 made of 0.7.0.tar.xz: an archive of format 1, its certificate, and a's folder.

Run it beside the data, with the command of that release as its argument.
"""

import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as scratch:
    shutil.unpack_archive("0.7.0.tar.xz", scratch)
    for arguments in (
        ["archive", "old.archive", "now/group.json", *(f"{name}=level/{name}" for name in "abce")],
        [
            "keys",
            "signed",
            "--after",
            "now/group.json",
            "--bundle",
            "bracha.bundle",
            "--archive",
            "old.archive",
        ],
    ):
        subprocess.run([sys.argv[1], *arguments], cwd=scratch, check=True)
    Path(scratch, "level/a").rename(Path(scratch, "converted"))
    files = "bracha.bundle", "signed/group.json", "--keys", "signed/a.keys", "--archive", "old.archive"
    command = [sys.argv[1], "node", *files, "--data", "converted", "--after", "0", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, cwd=scratch, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as node:
        assert node.stdout.readline()
        node.terminate()
        node.stdout.read()
    with tarfile.open("0.7.0-then-0.8.0.tar.xz", "w:xz") as recording:
        for name in "old.archive", "signed", "converted":
            recording.add(Path(scratch, name), name)
