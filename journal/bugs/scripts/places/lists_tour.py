"""Documented ways to change addresses, each followed by a cold start with two empty disks. Name one."""

import sys

from places_rig import FIVE, OLD, RBF, begin, main, move, outcome, readdress, stop, until, wipe


def go_back(site):
    begin(site)
    hosts = dict(site.hosts)
    readdress(site, 1, 2, 3), site.start(*FIVE)
    until(lambda: "with no move" in site.run("ledger", "status", check=False).stdout, 20), stop(site)
    site.hosts = hosts
    site.relist()


def four_are_gone(site):
    begin(site), readdress(site, 1, 2, 3, 4), site.start(*FIVE)
    for n in 1, 2, 3, 4:
        move(site, n, "--old-folder-is-gone")


def move_three(site):
    begin(site), site.start(*FIVE), site.wait()
    for n in 1, 2, 3:
        site.kill(n), readdress(site, n), site.start(n), move(site, n), site.wait()


def renumber_after_moves(site):
    move_three(site), stop(site), readdress(site, *FIVE), wipe(site, 1, 2)


def upgrade_after_moves(site):
    site.exe = OLD
    move_three(site), stop(site)
    site.exe = RBF


def restore_elsewhere(site):
    move_three(site), site.run("ledger", "backup", site.dir / "backup"), stop(site)
    site.run("ledger", "restore", site.dir / "backup", "--data", site.dir / "new"), site.use(site.dir / "new")
    readdress(site, 2, 3, 4), site.start(*FIVE), site.wait(), site.enrol()


def attest_elsewhere(site):
    begin(site), readdress(site, 1), site.start(1, 2, 3)
    until(lambda: not site.run("ledger", "attest", "--current", "1,2,3", check=False).returncode, 20)
    site.wait(3)


def scenario(site):
    globals()[sys.argv[1]](site)
    site.start(*FIVE), site.wait(), stop(site), wipe(site, 4, 5)
    return outcome(site)


main(scenario)
