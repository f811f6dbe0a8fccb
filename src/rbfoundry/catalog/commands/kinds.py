"""What all commands and queries share: their results' types, and how they are refused."""

from typing import Any, Generic, TypeVar

from msgspec import Struct

from rbfoundry import api
from rbfoundry.core.errors import InputError

R = TypeVar("R")


class Fenced(InputError):
    """Another coordinator leads now, and nothing that the sender sent was kept."""


_ERRORS: dict[str, type[InputError]] = {
    kind.__name__: kind
    for kind in (InputError, Fenced, api.NotFound, api.Forbidden, api.Conflict, api.Overloaded)
}


def error_of(rejection: str) -> InputError:
    """A rejection's message starts with the name of its error and a colon."""
    name, _, text = rejection.partition(": ")
    return _ERRORS[name](text) if name in _ERRORS else InputError(rejection)


class Command(Struct, Generic[R], array_like=True, frozen=True, tag=True):
    """Changes the catalog, and gives an R."""


class Query(Struct, Generic[R], array_like=True, frozen=True, tag=True):
    """Reads an R from the catalog."""


def result_type(message: Command[Any] | Query[Any]) -> Any:
    """The R that the message's class was declared with."""
    return type(message).__orig_bases__[0].__args__[0]  # type: ignore[union-attr]
