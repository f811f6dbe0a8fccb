"""Five engineers each had 2,100 files verified, over time and within the limits. Then the ledger is restored.

A sixth, who has nothing open, asks for a search. With --control the old ledger is restarted instead.
With --one a single engineer had 2,100 checks, and asks again.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from operator_rig import BRACHA, CONTROL, Api, main, until

ENGINEERS = 1 if "--one" in sys.argv else 5
EACH = 2100


def scenario(home):
    data = home.dir / "old"
    operator = home.up(data, workers=3)

    def engineer(name):
        return Api(operator.address, home.run("token", name, "--data", data).stdout.strip())

    def check(api, name):
        api.ok("PUT", f"checks/{name}", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
        api.finish(f"checks/{name}")

    with ThreadPoolExecutor(16) as pool:
        for number in range(ENGINEERS):
            names = [f"check-{number}-{index}" for index in range(EACH)]
            list(pool.map(check, [engineer(f"engineer-{number}")] * EACH, names))
    home.run("ledger", "backup", home.dir / "backup", "--data", data)
    home.down(data)
    if not CONTROL:
        home.run("ledger", "restore", home.dir / "backup", "--data", data := home.dir / "new")
    operator = home.up(data, workers=1)
    asker = engineer("engineer-0" if ENGINEERS == 1 else "newcomer")
    question, replies = {"n": 7, "faults": ["byzantine:2"], "budget": 90, "seconds": 0.1}, []

    def refused():
        replies.append(asker.call("PUT", f"requests/request-{len(replies)}", question))
        return replies[-1][0] == 429

    if until(refused, 15, pause=0.5):
        return True, f"an engineer with no open work is refused: {replies[-1][1]}"
    return False, f"every request was taken; {operator.get('status')['counts']['open_requests']} are open"


main(scenario)
