"""Does a coordinator that starts without a quorum serve `status` and `whoami` to a revoked token?

With --control the quorum stays.
"""

from operator_rig import CONTROL, Roles, main, until


def scenario(home):
    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5)
    cluster.wait()
    revoked, good = cluster.api("ada"), cluster.api("bob")
    home.run("token", "--revoke", revoked.token)
    cluster.kill(*((1,) if CONTROL else (1, 2, 3)))
    cluster.start("coordinator1")
    until(lambda: good.call("GET", "no-such-page")[0], 60)
    codes = [api.call("GET", page)[0] for api in (revoked, good) for page in ("status", "me")]
    return codes != [401, 401, 200, 200], f"the revoked token gets {codes[:2]}, and another {codes[2:]}"


main(scenario)
