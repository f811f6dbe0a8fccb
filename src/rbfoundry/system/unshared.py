"""Keeps a lock or a port from the children that a program forks, in which it would outlive its owner."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

_files: list[os.stat_result] = []


@contextmanager
def unshared(file: os.stat_result) -> Iterator[None]:
    """A child that is forked meanwhile has none of this file's or socket's descriptors."""
    _files.append(file)
    try:
        yield
    finally:
        with suppress(ValueError):  # in a child
            _files.remove(file)


def _let_go() -> None:
    """The numbers stay taken, since the objects that had them may still close them."""
    if _files:
        with open(os.devnull) as nothing:
            for descriptor in map(int, os.listdir("/proc/self/fd")):
                with suppress(OSError):
                    if any(os.path.samestat(os.fstat(descriptor), file) for file in _files):
                        os.dup2(nothing.fileno(), descriptor, inheritable=False)
        _files.clear()


os.register_at_fork(after_in_child=_let_go)
