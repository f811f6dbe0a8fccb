"""All five replicas get new addresses. The fifth cannot run at its own, so it is moved while the ledger
waits. The move succeeds, and the ledger never starts. With --control the ledger has started once before the
move.
"""

from places_rig import CONTROL, FIVE, begin, main, move, outcome, readdress, stop


def scenario(site):
    begin(site), readdress(site, *FIVE)
    if CONTROL:
        site.start(*FIVE), site.wait(), stop(site)
    site.start(1, 2, 3, 4), readdress(site, 5), site.start(5), move(site, 5)
    return outcome(site)


main(scenario)
