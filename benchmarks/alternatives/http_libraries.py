"""What each HTTP library costs: a server's CPU time for one call, and a command's time to make one.

The servers decode a question and return 2 KB, on uvloop, under `wrk`.
journal/serving/http-libraries.md has the results.

    apt-get install wrk; .venv/bin/pip install uvicorn httptools starlette httpx
    .venv/bin/python benchmarks/alternatives/http_libraries.py
"""

import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time

import psutil

COMMON = """
import asyncio, socket, sys, msgspec, uvloop
sock, ANSWER = socket.socket(fileno=int(sys.argv[1])), b"x" * 2048
"""
AIOHTTP = """
from aiohttp import web
async def answer(request):
    msgspec.json.decode(await request.read())
    return web.Response(body=ANSWER, content_type="application/json")
"""
UVICORN = """
import uvicorn
uvicorn.Server(uvicorn.Config(app, http="httptools", lifespan="off", log_level="error")).run([sock])
"""
SERVERS = {
    "aiohttp": AIOHTTP
    + """
app = web.Application()
app.router.add_put("/api/v1/requests/{name}", answer)
web.run_app(app, sock=sock, access_log=None, print=None, loop=uvloop.new_event_loop())
""",
    "aiohttp, no router": AIOHTTP
    + """
async def main():
    await asyncio.get_running_loop().create_server(web.Server(answer, access_log=None), sock=sock)
    await asyncio.Future()
uvloop.run(main())
""",
    "uvicorn, Starlette": """
from starlette import applications, responses, routing
async def answer(request):
    msgspec.json.decode(await request.body())
    return responses.Response(ANSWER, media_type="application/json")
app = applications.Starlette(routes=[routing.Route("/api/v1/requests/{name}", answer, methods=["PUT"])])
"""
    + UVICORN,
    "uvicorn, no router": """
async def app(scope, receive, send):
    msgspec.json.decode((await receive())["body"])
    await send({"type": "http.response.start", "status": 200, "headers": [(b"content-length", b"2048")]})
    await send({"type": "http.response.body", "body": ANSWER})
"""
    + UVICORN,
}
CLIENTS = {
    "no call": "call = lambda: None",
    "http.client": """
import http.client
connection = http.client.HTTPConnection(URL.split("/")[2])
call = lambda: connection.request("PUT", "/api/v1/requests/a", b"{}") or connection.getresponse().read()
""",
    "urllib3": "import urllib3; call = lambda: urllib3.request('PUT', URL, body=b'{}')",
    "httpx": "import httpx; pool = httpx.Client(); call = lambda: pool.put(URL, content=b'{}')",
}


def started(program: str) -> tuple[psutil.Popen, str]:
    with socket.create_server(("127.0.0.1", 0)) as sock:
        command = [sys.executable, "-c", COMMON + program, str(sock.fileno())]
        url = f"http://127.0.0.1:{sock.getsockname()[1]}/api/v1/requests/a"
        return psutil.Popen(command, pass_fds=[sock.fileno()]), url


def microseconds_a_call(program: str) -> float:
    server, url = started(program)
    with tempfile.NamedTemporaryFile("w", suffix=".lua") as script:
        print("""wrk.method = "PUT"; wrk.body = '{"n": 7, "budget": 12}'""", file=script, flush=True)
        time.sleep(1.5)
        before = sum(server.cpu_times()[:2])
        report = subprocess.check_output(["wrk", "-t1", "-c64", "-d3s", "-s", script.name, url], text=True)
    spent = sum(server.cpu_times()[:2]) - before
    server.kill()
    server.wait()
    return 1e6 * spent / int(re.findall(r"(\d+) requests in", report)[0])


def client_seconds(program: str, url: str, calls: int) -> float:
    before = sum(psutil.Process().cpu_times()[2:4])
    script = f"import click, msgspec\nURL = {url!r}\n{program}\nfor _ in range({calls}): call()"
    subprocess.run([sys.executable, "-c", script], check=True)
    return sum(psutil.Process().cpu_times()[2:4]) - before


def main() -> None:
    rounds = [{name: microseconds_a_call(program) for name, program in SERVERS.items()} for _ in range(3)]
    for name in SERVERS:
        print(f"{name:20}", *(f"{taken[name]:4.0f}" for taken in rounds), "µs a call")
    server, url = started(SERVERS["aiohttp"])
    for name, program in CLIENTS.items():
        once = statistics.mean(client_seconds(program, url, 1) for _ in range(15))
        each = (client_seconds(program, url, 3001) - once) / 3000
        print(f"{name:20} {1e3 * once:4.0f} ms for a command, {1e6 * each:4.0f} µs for each further call")
    server.kill()


if __name__ == "__main__":
    main()
