"""Three ways for a short-lived command to make one HTTP call, timed alternately from process start to exit.

.venv/bin/pip install aiohttp; .venv/bin/python benchmarks/alternatives/interfaces_http.py
"""

import statistics
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

RUNS = 41
COMMON = "import atexit, gc, sys, click, msgspec\natexit.register(gc.freeze)\nport = int(sys.argv[1])\n"
DESIGNS = {
    "no call": "body = b'{}'",
    "aiohttp": """
import asyncio, aiohttp
async def call():
    async with aiohttp.request("GET", f"http://127.0.0.1:{port}/") as reply:
        return await reply.read()
body = asyncio.run(call())
""",
    "http.client": """
import http.client
connection = http.client.HTTPConnection("127.0.0.1", port)
connection.request("GET", "/")
body = connection.getresponse().read()
""",
    "a bare socket": """
import socket
sock = socket.create_connection(("127.0.0.1", port))
sock.sendall(b"GET / HTTP/1.1\\r\\nHost: 127.0.0.1\\r\\n\\r\\n")
reply = sock.makefile("rb")
reply.readline()
headers = dict(line.lower().split(b":", 1) for line in iter(reply.readline, b"\\r\\n"))
body = reply.read(int(headers[b"content-length"]))
""",
}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")


def main() -> None:
    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    taken: dict[str, list[float]] = {name: [] for name in DESIGNS}
    for _ in range(RUNS):
        for name, code in DESIGNS.items():
            program = f"{COMMON}{code}\nsys.exit(body != b'{{}}')"
            started = time.perf_counter()
            subprocess.run([sys.executable, "-c", program, str(server.server_port)], check=True)
            taken[name].append(1000 * (time.perf_counter() - started))
    for name, times in taken.items():
        print(
            f"{name:<14} best {min(times):.0f}, median {statistics.median(times):.0f}, "
            f"worst {max(times):.0f} ms"
        )


if __name__ == "__main__":
    main()
