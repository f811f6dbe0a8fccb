"""The token of a local cluster that has only just been made."""

import subprocess
import sys

SLOW_FORMAT = """
import sys, time
from pathlib import Path
from rbfoundry.launch.local import local_cluster
from rbfoundry.ledger.storage import folder

draw = folder.new_origin
folder.new_origin = lambda: time.sleep(2) or draw()
with local_cluster(Path(sys.argv[1]), 1) as access:
    from rbfoundry.client import Client
    with Client(access.addresses, access.token) as client:
        client.requests()
"""


def test_it_opens_the_ledger_however_long_formatting_takes(tmp_path):
    assert subprocess.run([sys.executable, "-c", SLOW_FORMAT, tmp_path / "data"], check=False).returncode == 0
