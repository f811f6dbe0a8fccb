"""An engineer logs in with a downloaded `authority.pem`. A second cluster's file is later saved under that
name, and the first cluster is no longer trusted. With --control the file is deleted instead.
"""

import shutil
import subprocess

from machines_rig import CONTROL, FIVE, main, until


def scenario(site):
    host, download = site.hosts["c1"], site.dir / "authority.pem"
    for name in "credentials", "second":
        site.run("credentials", site.dir / name, "--host", host)
    site.run("ledger", "format", "--data", site.dir / "data")
    site.start(*FIVE), site.wait(), site.enrol()
    site.spawn("c1", host, "coordinator", 1, "--web", "0.0.0.0:7400")
    shutil.copy(site.dir / "credentials" / download.name, download)
    cluster = "--cluster", f"https://{host}:7400"
    login = [site.exe, "login", *cluster, "--ca", download]
    if not until(lambda: not subprocess.run(login, env=site.env, input=site.token.encode()).returncode, 12):
        raise RuntimeError("the login failed")
    download.unlink()
    if not CONTROL:
        shutil.copy(site.dir / "second" / download.name, download)
    done = site.run("status", *cluster, check=False)
    return "not trusted" in done.stderr, done.stderr or "the login still works"


main(scenario)
