"""A process can exit whatever became of its pool."""

import subprocess
import sys

HALF_A_REPLY = """
import multiprocessing, os
from concurrent.futures import ProcessPoolExecutor
from rbfoundry.system.pools import end_pool

pool = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
child, replies = pool.submit(os.getpid).result(), pool._result_queue
os.write(replies._writer.fileno(), (1000).to_bytes(4))
while replies._reader.poll():
    pass
os.kill(child, 9)
end_pool(pool)
"""


def test_a_process_exits_though_one_of_its_pool_died_inside_a_reply():
    done = subprocess.run([sys.executable, "-c", HALF_A_REPLY], capture_output=True, timeout=120, check=False)
    assert (done.returncode, done.stderr) == (0, b"")
