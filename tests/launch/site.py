"""A local cluster of real processes, driven through its commands."""

import json
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request

import psutil
import pytest

from rbfoundry.client import Client


class Site:
    """A data folder, and a home folder that no other test shares."""

    def __init__(self, root):
        self.root, self.data = root, root / "data"
        self.environment = os.environ | {"XDG_CONFIG_HOME": str(root)}
        self.open_files = None

    def start(self, *words):
        line = [sys.executable, "-m", "rbfoundry", *map(str, words)]
        if self.open_files:
            line = ["sh", "-c", f'ulimit -n {self.open_files} && exec "$@"', "sh", *line]
        return subprocess.Popen(
            line, env=self.environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )

    def run(self, *words, code=0):
        process = self.start(*words)
        out, errors = process.communicate()
        assert process.returncode == code, out + errors
        assert "Traceback" not in errors
        return json.loads(out) if "--json" in words and out else out + errors

    def search(self, *options, code=0):
        return self.run("search", *options, "--data", self.data, "--workers", 1, "--json", code=code)

    def up(self, *options, workers=2):
        self.info = self.run("up", "--data", self.data, "--port", 0, "--workers", workers, "--json", *options)
        return Client(self.info["addresses"], self.info["token"], self.info["ca_file"])

    def pid(self, name):
        return int((self.data / "run" / f"{name}.pid").read_text())

    def processes(self):
        """Everything that has a file open in the data folder."""
        found = []
        for process in psutil.process_iter():
            try:
                if any(file.path.startswith(str(self.data)) for file in process.open_files()):
                    found.append(process)
            except psutil.Error:
                continue
        return found


def until(condition):
    while not (value := condition()):
        time.sleep(0.05)
    return value


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    yield site
    site.run("down", "--data", site.data)


def scrape(site, address: str, token: str | None = None) -> bytes:
    token = (site.data / "credentials" / "metrics.token").read_text().strip() if token is None else token
    request = urllib.request.Request(
        f"http://{address}/metrics", headers={"Authorization": f"Bearer {token}"}
    )
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60).read()
