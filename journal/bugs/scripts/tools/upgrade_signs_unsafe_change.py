"""A change that replaces three of four controllers is signed if it is also the upgrade from 0.5.0 (RBF_OLD).

The new ones lack every confirmed broadcast, and get no `missed`. `--control` replaces one.
"""

import time

from fleet_rig import CONTROL, main
from fleet_walk import run_old


def scenario(fleet):
    fleet.members, fleet.fault = {name: fleet.new_address() for name in "abcd"}, "1 liar"
    run_old(fleet), fleet.up()
    for old, new in ["dg"] if CONTROL else ["be", "cf", "dg"]:
        del fleet.members[old]
        fleet.members[new] = fleet.new_address()
    fleet.say(step := fleet.change())
    if step["state"] == "blocked":
        return False
    fleet.start(*fleet.members), fleet.attach(*fleet.members), fleet.settle(40)
    time.sleep(15)
    fleet.is_sending = False
    time.sleep(5)
    print(fleet.status().stdout, *(wrong := list(fleet.judge())), sep="\n")
    return wrong


main(scenario)
