"""A bounded wait for an event ends at the event or the time, and never hides a cancellation."""

import asyncio

from rbfoundry.system.tasks import wait_at_most


def test_a_cancellation_that_comes_with_the_event_is_not_lost():
    async def main():
        event = asyncio.Event()
        waiting = asyncio.create_task(wait_at_most(60, event))
        for _ in range(3):
            await asyncio.sleep(0)
        event.set()
        waiting.cancel()
        await asyncio.wait([waiting])
        return waiting.cancelled()

    assert asyncio.run(main())


def test_it_returns_when_the_time_is_up_or_the_event_is_set():
    async def main():
        event = asyncio.Event()
        await wait_at_most(0.001, event)
        asyncio.get_running_loop().call_soon(event.set)
        await wait_at_most(3600, event)
        return event.is_set()

    assert asyncio.run(main())
