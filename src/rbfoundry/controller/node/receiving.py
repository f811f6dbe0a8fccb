"""Prints a subscription's events on standard output, as safely as a node prints its own."""

import asyncio
from contextlib import suppress

from rbfoundry.controller.node.connection import Subscription
from rbfoundry.controller.node.handover import LOOK_SECONDS, Handover
from rbfoundry.controller.node.output import Output

_CATCHING_UP_SECONDS = 0, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05  # the pauses for a program to empty its pipe


async def print_events(subscription: Subscription, *, binary: bool) -> None:
    """Until the subscription or the output ends, which raises."""
    failures: asyncio.Queue[OSError] = asyncio.Queue()
    output = Output(1, failures.put_nowait)
    output.blank_torn_event()
    output.end_torn_line()
    handover = Handover(output, subscription.finish, binary=binary)
    printing = asyncio.create_task(_print(subscription, output, handover))
    try:
        while not printing.done():
            await asyncio.wait([printing], timeout=LOOK_SECONDS)
            if not failures.empty():
                raise failures.get_nowait()
            await handover.look()
        printing.result()
    finally:
        printing.cancel()
        subscription.interrupt()
        with suppress(asyncio.CancelledError, Exception):  # The first error is the one to report.
            await printing


async def _print(subscription: Subscription, output: Output, handover: Handover) -> None:
    while True:
        *earlier, last = await asyncio.to_thread(subscription.take_all)
        await handover.print(earlier)
        if earlier and output.is_pipe:
            # A program's last read comes again in the next run, so try to leave only one event for it.
            await output.wait_until_written(output.given)
            for pause in _CATCHING_UP_SECONDS:
                if handover.has_untaken:
                    await asyncio.sleep(pause)
                    await handover.look()
        await handover.print([last])
        await output.wait_until_written(output.given)
