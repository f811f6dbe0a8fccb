"""A Client that has made one call before a fork gives each process the answers to the others' requests.

The control shares the same client between threads.
"""

import multiprocessing
import multiprocessing.pool
import sys
from pathlib import Path

from rbfoundry.api import Question
from rbfoundry.client import Client

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

cluster = rig.up()
client = Client(cluster["addresses"], cluster["token"], patience=20)
client.whoami()


def ask(n):
    request = client.search(Question(n, ("crash:1",), 100, first=True))
    return n, request.question.n, request.answer.outcome


pool = multiprocessing.pool.ThreadPool(4) if rig.CONTROL else multiprocessing.get_context("fork").Pool(4)
answers = pool.map(ask, list(range(7, 17)) * 4, 1)
pool.close()
pool.join()
wrong = [answer for answer in answers if answer[0] != answer[1]]
rig.finish(wrong, f"{len(wrong)} of {len(answers)} searches got another size's answer: {wrong[:5]}")
