"""Can an interrupted restore be run again after `rbfoundry replica` was started on one of its folders?

With --control no replica is started in between.
"""

from operator_rig import CONTROL, Roles, end, main, until


def scenario(home):
    cluster, backup, new = Roles(home), home.dir / "backup", home.dir / "new"
    cluster.start(1, 2, 3, 4, 5)
    cluster.wait()
    home.run("ledger", "backup", backup)
    cluster.kill()
    restore = home.spawn("ledger", "restore", backup, "--data", new, log="restore.log")
    until((new / ".formatting-draft/replica-2").exists, 20, 0.001)
    end(restore)
    if (new / ".formatting").exists() or (new / "replica-1").exists():
        raise RuntimeError("the restore ended before it was killed")
    if not CONTROL:
        cluster.disks = new
        cluster.start(1)
        until(lambda: cluster.running[1].poll() or cluster.health()["replicas"][0]["life"], 10)
        cluster.kill()
    again = home.run("ledger", "restore", backup, "--data", new, check=False)
    return again.returncode, f"the second restore exits with {again.returncode} {again.stderr.strip()}"


main(scenario)
