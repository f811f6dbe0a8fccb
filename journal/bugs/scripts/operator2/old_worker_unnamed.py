"""A worker of the earlier release is left running. With --control it is of this release, and gets work."""

from foundry_rig import CONTROL, OLD, RBF, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api = roles.api()
    args = "--name", "forgotten", "--folder", home.dir / "worker", "--count", 1, "--listen", "127.0.0.1:0"
    home.spawn("worker", *args, log="worker.log", exe=RBF if CONTROL else OLD)
    listed = until(lambda: api.get("status")["workers"], 30)
    warned = [warning for warning in api.get("status")["warnings"] if "forgotten" in warning]
    return not listed or bool(warned) == CONTROL, f"`status` lists {len(listed)} workers, and warns: {warned}"


main(scenario, needs_old=True)
