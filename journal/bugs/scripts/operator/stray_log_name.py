"""An operator keeps a folder `log-archive` in a replica's folder, and a file `log-notes.txt` in another's.

Both replicas are then restarted. With --control the names begin with `my-`.
"""

from operator_rig import CONTROL, Roles, main, until


def scenario(home):
    roles, prefix = Roles(home), "my-" if CONTROL else "log-"
    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    (roles.disks / "replica-4" / f"{prefix}archive").mkdir()
    (notes := roles.disks / "replica-5" / f"{prefix}notes.txt").write_text("the disk was changed in May\n")
    roles.kill(4, 5)
    roles.start(4, 5)
    until(lambda: roles.current() == 5, 20)
    aside, current = len(list((roles.disks / "replica-4").glob("set-aside-*"))), roles.current()
    said = f"{current} are current, {aside} disks were set aside, and the file is kept: {notes.exists()}"
    return aside or current < 5 or not notes.exists(), said


main(scenario)
