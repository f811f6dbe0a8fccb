"""Loads numpy without its help texts and its algebra. Not taken; `start_imports.py` times it."""

import sys
from collections.abc import Callable
from importlib import import_module
from types import ModuleType
from typing import Any, TypeVar

_MANUAL = "numpy._core._add_newdocs", "numpy._core._add_newdocs_scalars"
_ALGEBRA = "numpy.linalg"


class _Deferred(ModuleType):
    """Stands in for a module of functions, which is loaded when one of them is called."""

    def __getattr__(self, name: str) -> Callable[..., Any]:
        if name.startswith("_"):
            raise AttributeError(name)
        return lambda *given, **named: getattr(import_module(self.__name__), name)(*given, **named)


if "numpy" not in sys.modules:
    _stand_ins = {name: ModuleType(name) for name in _MANUAL} | {_ALGEBRA: _Deferred(_ALGEBRA)}
    sys.modules.update(_stand_ins)
    try:
        import_module("numpy")
    finally:
        del sys.modules[_ALGEBRA]

import numpy as np  # noqa: E402

sys.modules["numpy.typing"] = _typing = ModuleType("numpy.typing")
_typing.NDArray = np.ndarray[Any, np.dtype[TypeVar("Scalar")]]
