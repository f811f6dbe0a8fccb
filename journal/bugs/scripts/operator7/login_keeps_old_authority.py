"""The credentials are renewed, and an engineer's `authority.pem` is replaced in place. Logging in with the
new token fails, since the login holds a copy of the old file. With --control it is given --ca again.
"""

import shutil
import subprocess

from machines_rig import CONTROL, FIVE, main, until


def scenario(site):
    host, folder = site.hosts["c1"], site.dir / "credentials"

    def start_and_log_in(*options):
        site.run("credentials", folder, "--host", host)
        site.start(*FIVE), site.wait(), site.enrol()
        site.spawn("c1", host, "coordinator", 1, "--web", "0.0.0.0:7400")
        command = [site.exe, "login", "--cluster", f"https://{host}:7400", *options]
        return until(
            lambda: not subprocess.run(command, env=site.env, input=site.token.encode()).returncode, 12, 3
        )

    site.run("ledger", "format", "--data", site.dir / "data")
    authority = "--ca", folder / "authority.pem"
    if not start_and_log_in(*authority):
        raise RuntimeError("the first login failed")
    site.kill(*FIVE, "c1"), shutil.rmtree(folder)
    is_in = start_and_log_in(*authority[: 2 * CONTROL])
    return not is_in, "logged in" if is_in else "the login fails, though the file that it named is right"


main(scenario)
