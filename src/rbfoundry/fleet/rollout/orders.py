"""What an operator asks of groups, whether or not the inventory has changed."""

from collections.abc import Collection, Iterable
from typing import Literal

from msgspec import Struct

from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name

Earlier = int | Literal["previous"]


class Orders(Struct, frozen=True, omit_defaults=True):
    """For one group."""

    renew: bool = False  # move it to its winning protocol
    roll_back: Earlier | None = None  # or to this epoch's
    new_keys: tuple[str, ...] = ()  # for these controllers
    renew_keys: bool = False  # begin to replace all its keys
    continue_keys: bool = False  # go on with that, if it has begun
    gone: tuple[str, ...] = ()  # these controllers, which have left the inventory, are dead
    close: bool = False  # all earlier epochs, by force
    upgrade: bool = False  # with the archive in its folder


def orders_for(
    groups: Iterable[str],
    rolled_out: Collection[str],
    *,
    renew: Iterable[str] = (),
    roll_back: Iterable[tuple[str, str]] = (),
    new_keys: Iterable[tuple[str, str]] = (),
    renew_keys: Iterable[str] = (),
    continue_keys: bool = False,
    gone: Iterable[tuple[str, str]] = (),
    close: Iterable[str] = (),
    upgrade: bool = False,
) -> dict[str, Orders]:
    """By folder name, for those groups that have any. "all" names each one that is `rolled_out`."""
    known = set(map(file_name, groups))

    def named(option: str, *words: str) -> set[str]:
        if unknown := [word for word in words if file_name(word) not in known | {"all"}]:
            raise InputError(f"{option} {unknown[0]}: the inventory has no such group")
        names = set(map(file_name, words))
        return names if names <= known else names | known.intersection(rolled_out)

    renewed, closed = named("--renew-protocol", *renew), named("--close", *close)
    rekeyed = named("--renew", *renew_keys)
    lost = {(name, file_name(one)) for group, one in new_keys for name in named("--new-key", group)}
    dead = {(name, file_name(one)) for group, one in gone for name in named("--gone", group)}
    earlier: dict[str, Earlier] = {}
    for group, epoch in roll_back:
        for name in named("--roll-back", group):
            if name in renewed or earlier.setdefault(name, _epoch(epoch)) != _epoch(epoch):
                raise InputError(
                    f"{name} is given two protocols: expected one --renew-protocol or --roll-back for it"
                )
    orders = {
        name: Orders(
            name in renewed,
            earlier.get(name),
            tuple(sorted(one for group, one in lost if group == name)),
            name in rekeyed,
            continue_keys,
            tuple(sorted(one for group, one in dead if group == name)),
            name in closed,
            upgrade,
        )
        for name in sorted(known)
    }
    return {name: own for name, own in orders.items() if own != Orders()}


def _epoch(text: str) -> Earlier:
    if text == "previous":
        return "previous"
    if not (number := text.removeprefix("epoch-")).isdecimal() or len(number) > 10:
        raise InputError(f"--roll-back: the epoch is {text[:40]!r}: expected its number, or `previous`")
    return int(number)
