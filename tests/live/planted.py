"""Plants a bug in the process that forks a live run's nodes, however that process is started."""

import os

from rbfoundry.live import forker

_serve = forker.serve


def plant(monkeypatch, code):
    monkeypatch.setenv("PLANTED_CODE", code)
    monkeypatch.setattr(forker, "serve", serve)


def serve(*arguments):
    exec(os.environ["PLANTED_CODE"], {})
    _serve(*arguments)
