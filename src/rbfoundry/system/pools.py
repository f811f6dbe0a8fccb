"""Ending a pool of processes, some of which may have been killed."""

from concurrent.futures import ProcessPoolExecutor


def end_pool(pool: ProcessPoolExecutor) -> None:
    """A process that dies inside a reply leaves the pool's thread reading, and an exit waits for that thread.

    The read ends only if this process's own copy of the pipe is closed, for which the pool has no call.
    """
    pool._result_queue._writer.close()  # type: ignore[attr-defined]
    pool.shutdown(wait=False)
