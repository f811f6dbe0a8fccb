"""Machine b is down, and was never drained. Machine a is drained for a few seconds and put back. Eleven
minutes later a check that fits only on both ends `inconclusive`. With --control a is not drained, and the
check waits.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "operator7"))
from machines_rig import BRACHA, CONTROL, FIVE, main, until

OPTIONS = "--shard-memory", 22, "--count", 2
QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order", "shards": 4}


def scenario(site):
    def verdict(name, seconds):
        return (until(lambda: site.ok("GET", f"checks/{name}")["verdict"], seconds, 1) or {}).get("verdict")

    def workers():
        return site.ok("GET", "status")["workers"]

    site.format(), site.start(*FIVE, "c1"), site.start("a", "b", options=OPTIONS), site.wait(), site.enrol()
    if not until(lambda: len(workers()) == 4, 60):
        raise RuntimeError("the workers did not join")
    time.sleep(2), site.kill("b"), time.sleep(2)
    if not CONTROL:
        (drain := site.dir / "a" / "drain").touch()
        until(lambda: str(workers()).count("drained") == 2, 30), drain.unlink()
    site.say("b is down"), time.sleep(610), site.ok("PUT", "checks/one", QUESTION)
    early = verdict("one", 75)
    site.say("without b:", early, site.ok("GET", "status")["warnings"]), site.start("b", options=OPTIONS)
    if early:
        until(lambda: len(workers()) == 4, 60), site.ok("PUT", "checks/two", QUESTION)
    late = verdict("two" if early else "one", 300)
    return early == "inconclusive", f"without b the check was {early or 'waiting'}, and with b {late}"


main(scenario)
