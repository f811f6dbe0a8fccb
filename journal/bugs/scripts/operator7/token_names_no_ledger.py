"""A token is issued with RBFOUNDRY_REPLICAS set, before the replicas run. It is revoked, and then opens a
ledger that is formatted later. docs/deploy.md says that such a token names its ledger and opens no other.
--control issues it after they have started.
"""

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main


def scenario(site):
    site.format()
    if CONTROL:
        site.start(*FIVE), site.wait()
    issued = site.run("token", "bob", "--operator", check=False)
    if issued.returncode:
        return False, "no token is issued while no replica answers"
    site.say("it says:", issued.stderr)
    token = issued.stdout.strip()
    site.start(*FIVE), site.wait()
    site.run("token", "--revoke", token)
    site.kill(*FIVE)
    site.run("ledger", "format", "--data", site.dir / "new")
    site.use(site.dir / "new"), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("GET", "requests")
    status, _ = site.call("PUT", "requests/one", IMPOSSIBLE, token=token)
    return status == 200, f"the revoked token's request gets status {status}"


main(scenario)
