"""Slips in one replica's list, each followed by a cold start. Name one. With --control there is no slip."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, begin, main, outcome, readdress, stop, wipe


def start_misled(site, number, hosts):
    right = dict(site.hosts)
    site.hosts |= {} if CONTROL else hosts
    site.relist()
    site.hosts = right
    site.start(number), site.relist()


def one_keeps_the_last_list(site):
    """Replica 1 goes to a new address during a stop, and replica 3's list is not brought up to date."""
    begin(site)
    old = dict(site.hosts)
    readdress(site, 1), start_misled(site, 3, old)


def one_is_left_out_of_the_restarts(site):
    """Replica 1 goes to a new address by restarts in turn, which leave out 3. All five are current."""
    begin(site), site.start(*FIVE), site.wait()
    old = dict(site.hosts)
    site.kill(1), readdress(site, 1)
    for n in 2, 4, 5:
        site.kill(n), site.start(n), site.wait(4)
    site.signal(signal.SIGSTOP, 3), time.sleep(3), site.signal(signal.SIGCONT, 3)  # Another one leads.
    site.start(1), site.wait(), site.say(site.run("ledger", "status").stdout), stop(site)
    start_misled(site, 3, old)


def swapped_beside_an_empty_disk(site):
    """Replica 3 has 4 and 5 swapped in the one cold start in which disk 5 is empty."""
    begin(site), wipe(site, 5), start_misled(site, 3, {4: site.hosts[5], 5: site.hosts[4]})
    site.start(*FIVE), site.wait(4), stop(site)


def own_address_as_a_name(site):
    """For one run, replica 5 has its own address as a name. All five are current."""
    site.hosts[5] = "127.0.0.1"
    site.relist(), begin(site), start_misled(site, 5, {5: "localhost"})
    site.start(*FIVE), site.wait(), stop(site)


def scenario(site):
    globals()[sys.argv[1]](site)
    return outcome(site)


main(scenario)
