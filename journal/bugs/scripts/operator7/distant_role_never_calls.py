"""The only worker is 0.75 s of round trip from the replicas, as over a satellite. It never saves a verdict.

--control makes the round trip 0.5 s. With RBF naming release 0.6.0, the check ends at 0.75 s too.
"""

import asyncio
import contextlib
import threading
import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

ROUND_TRIP = 0.5 if CONTROL else 0.75


async def far_away(hosts):
    """A proxy to each replica. Opening a connection takes a round trip, as TCP's handshake does."""

    async def pump(source, sink):
        later = asyncio.get_running_loop().call_later
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 18):
                later(ROUND_TRIP / 2, lambda data=data: sink.is_closing() or sink.write(data))
        later(ROUND_TRIP / 2, sink.close)

    async def serve(incoming, outgoing):
        await asyncio.sleep(ROUND_TRIP)
        reader, writer = await asyncio.open_connection(outgoing.get_extra_info("sockname")[0], 7421)
        await asyncio.gather(pump(incoming, writer), pump(reader, outgoing))

    await (await asyncio.start_server(serve, hosts, 7422)).serve_forever()


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    hosts = [site.hosts[n] for n in FIVE]
    threading.Thread(target=asyncio.run, args=(far_away(hosts),), daemon=True).start()
    site.start("w1", options=("--replicas", ",".join(f"{host}:7422" for host in hosts)))
    site.ok("PUT", "checks/one", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
    began = time.monotonic()
    if until(lambda: site.ok("GET", "checks/one")["verdict"], 90):
        return False, f"the check ended after {time.monotonic() - began:.0f} s"
    status = site.ok("GET", "status")
    site.say(status["workers"], status.get("warnings"), site.log("w1")[-500:])
    return True, "a check of a few milliseconds has no verdict after 90 s"


main(scenario)
