"""Where a site's neighbours are no quorum, the live run disputes every plan, and the search goes on.

Run it from the checkout. `--control` links the two spurs.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

RBF = Path(os.environ.get("RBF", "scripts/rbfoundry")).resolve()
LINK = 'links = [\n  { between = ["east", "west"], price = 60, delay = 30 },'


def rbf(folder, *words):
    command = [RBF, *words, "--data", "cluster"]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=45, check=False)


def main(folder):
    network = Path("examples/substations/spurs.toml").read_text()
    (folder / "net.toml").write_text(network.replace("links = [", LINK, "--control" in sys.argv))
    if rbf(folder, "up", "--workers", "2", "--port", "0").returncode:
        return 2
    try:
        code = rbf(
            folder, "search", "--network", "net.toml", "--fault", "byzantine:1", "--time", "2"
        ).returncode
    except subprocess.TimeoutExpired:
        code = "none after 45 s"
    disputed = re.search(r"[\d,]+ keys? \w+ disputed:", rbf(folder, "status").stdout)
    print(f"exit code: {code}; {disputed[0][:-1] if disputed else 'no key is disputed'}")
    return 1 if disputed else 2 if code else 0


with tempfile.TemporaryDirectory() as scratch:
    try:
        sys.exit(main(Path(scratch)))
    finally:
        rbf(scratch, "down")
