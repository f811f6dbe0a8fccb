"""A ledger hit by a command that loads nothing, and has a warm process on its machine run it. Not taken.

.venv/bin/python benchmarks/alternatives/start_warm.py
"""

import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from importlib import import_module

from rbfoundry.cli.main import cli

RUNS = 100
QUESTION = ["search", "--n", "9", "--fault", "byzantine:2", "--budget", "78", "--first", "--json"]
THIN = """
import _socket, os, sys
line = _socket.socket(_socket.AF_UNIX, _socket.SOCK_SEQPACKET)
line.connect(sys.argv[1])
output = _socket.SOL_SOCKET, _socket.SCM_RIGHTS, (1).to_bytes(4, sys.byteorder)
line.sendmsg(["\\0".join(sys.argv[2:]).encode()], [output])
os._exit(line.recv(1)[0])
"""


def serve(listener: socket.socket) -> None:
    for module in ("cli.commands.search", "client", "explain.answers", "language.theorems"):
        import_module(f"rbfoundry.{module}")
    for _ in range(RUNS):
        with listener.accept()[0] as line:
            if os.fork() == 0:
                words, (output,), _, _ = socket.recv_fds(line, 1 << 16, 1)
                os.dup2(output, 1)
                try:
                    cli(words.decode().split("\0"))
                except SystemExit as end:
                    line.send(bytes([end.code]))
                os._exit(0)
            os.wait()


def run(*words: str) -> tuple[float, dict]:
    started = time.perf_counter()
    output = subprocess.run([sys.executable, *words], stdout=subprocess.PIPE, check=True).stdout
    return 1000 * (time.perf_counter() - started), json.loads(output)


def main() -> None:
    with tempfile.TemporaryDirectory() as data, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as warm:
        os.environ["XDG_CONFIG_HOME"] = data
        warm.bind(f"{data}/warm")
        warm.listen()
        address = run("-m", "rbfoundry", "up", "--data", data, "--port", "0", "--json")[1]["address"]
        try:
            question = *QUESTION, "--cluster", address
            designs = {"as it is": ("-m", "rbfoundry"), "by a warm process": ("-c", THIN, f"{data}/warm")}
            run("-m", "rbfoundry", *question)
            if os.fork() == 0:
                serve(warm)
                os._exit(0)
            runs = [[run(*design, *question) for design in designs.values()] for _ in range(RUNS)]
        finally:
            subprocess.run([sys.executable, "-m", "rbfoundry", "down", "--data", data], check=True)
    for name, results in zip(designs, zip(*runs, strict=True), strict=True):
        times = [taken for taken, answer in results if answer["outcome"] == "found"]
        print(f"{name:18} median {statistics.median(times):.0f}, worst {max(times):.0f} ms of {len(times)}")


if __name__ == "__main__":
    main()
