"""A proxy gives one odd answer three times, at each place in a command's calls.

Usage: FOLDER HOST:PORT DATA
"""

import http.client
import http.server
import os
import random
import sys
import threading

from ring_rig import WORK, rbf

plan = {}
JSON, PAGE = "application/json", b"<html>busy</html>"
ANSWERS = {
    "429": (429, {}, PAGE),
    "429 json": (429, {"Content-Type": JSON}, b'{"error": "rate limit exceeded"}'),
    "429 kong": (429, {"Content-Type": JSON}, b'{"message": "API rate limit exceeded"}'),
    "429 date": (429, {"Retry-After": "Sun, 10 Jan 2027 00:00:00 GMT"}, b""),
    "429 junk": (429, {"Retry-After": "1.5"}, b""),
    "500 json": (500, {"Content-Type": JSON}, b'{"error": "upstream failed"}'),
    "404 json": (404, {"Content-Type": JSON}, b'{"error": "no backend"}'),
    "403": (403, {}, PAGE),
    "404": (404, {}, PAGE),
    "502": (502, {}, PAGE),
    "520": (520, {}, PAGE),
    "499": (499, {}, b""),
    "302": (302, {"Location": "/maintenance"}, b""),
    "200 page": (200, {}, PAGE),
    "204": (204, {}, b""),
    "401": (401, {}, PAGE),
}


class Proxy(http.server.BaseHTTPRequestHandler):
    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        plan["calls"] += 1
        is_odd = plan["at"] <= plan["calls"] < plan["at"] + 3
        if not is_odd or plan["passes"]:
            upstream = http.client.HTTPConnection(sys.argv[2])
            upstream.request(self.command, self.path, body, dict(self.headers) | {"Host": sys.argv[2]})
            reply = upstream.getresponse()
            answer = reply.status, {"Content-Type": JSON}, reply.read()
            plan["saved"] += [self.path.partition("?")[0].rpartition("/")[2]] * (self.command == "PUT")
        status, headers, content = ANSWERS[plan["kind"]] if is_odd else answer
        self.send_response(status)
        for pair in (headers | {"Content-Length": len(content)}).items():
            self.send_header(*pair)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = serve
    log_message = lambda *_: None  # noqa: E731


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=server.serve_forever, daemon=True).start()
env = os.environ | {"RBFOUNDRY_TOKEN": rbf("token", "ada", "--data", sys.argv[3]).stdout.strip()}
(WORK / "f.csv").write_text("Group,Size,Failure kind,Budget\nNorth,7,2 liars,90\nSouth,5,1 crash,90\n")
wrong = 0
for kind in ANSWERS:
    for at, passes in (1, kind[0] == "5"), (2, False):
        plan |= {"kind": kind, "at": at, "passes": passes, "calls": 0, "saved": []}
        words = [
            "search",
            "--n",
            9,
            "--fault",
            "byzantine:2",
            "--budget",
            200,
            "--time",
            1.5,
            "--seed",
            random.randrange(10**6),
        ]
        done = rbf(*words, "--cluster", f"http://127.0.0.1:{server.server_port}", env=env)
        unnamed = done.returncode and [one for one in plan["saved"] if one not in done.stderr]
        wrong += bool(unnamed) or done.returncode in (10, 20) or "Traceback" in done.stderr
        print(
            kind,
            f"at call {at} of {plan['calls']}: exit {done.returncode}",
            "UNNAMED" * bool(unnamed),
            repr(done.stderr[:150]),
            flush=True,
        )
sys.exit(bool(wrong))
