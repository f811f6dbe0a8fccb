"""A token is revoked by the first 12 digits of its id, which was the whole id up to 0.4.0.

The command must refuse them, or end the token. The control gives the whole id.
"""

from clients_rig import CONTROL, DATA, finish, must, rbf, up

address = up()["address"]
token = must("token", "--data", DATA, "ada").strip()
identity = token.split("~")[3]
done = rbf("token", "--data", DATA, "--revoke", identity if CONTROL else identity[:12])
works = rbf("requests", "--cluster", address, env={"RBFOUNDRY_TOKEN": token}).returncode == 0
said = f"exit {done.returncode}, {done.stdout.strip()!r}"
finish(done.returncode == 0 and works, f"{said}; the token {'still works' if works else 'is refused'}")
