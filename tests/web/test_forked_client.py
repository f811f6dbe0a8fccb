"""A client that has made a call, and is then used by a child process."""

import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PROGRAM = """
import os, sys
from rbfoundry.client import Client
client = Client(sys.argv[1], "token")
print(client.whoami().name, flush=True)
if not os.fork():
    print(client.whoami().name, flush=True)
    client.close()
    os._exit(0)
os.wait()
print(client.whoami().name)
"""


class NamesTheConnection(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = b'{"name": "%d"}' % self.client_address[1]
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_a_child_has_a_connection_of_its_own_and_leaves_its_parents_open():
    with ThreadingHTTPServer(("127.0.0.1", 0), NamesTheConnection) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [sys.executable, "-c", PROGRAM, f"http://127.0.0.1:{server.server_port}"]
        before, child, after = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.split()
        server.shutdown()
    assert before == after != child
