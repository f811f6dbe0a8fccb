"""A new key on its predecessor's folder."""

import pytest

from tests.controller.rules.bench import Bench


def _renew(bench, name):
    old = bench.key(name)
    bench.operator.replace_key(name)
    bench.operator.certify("abcd", [bench.fault], bench.bundle, gone=(old,))


def _cut_off(bench, name):
    for other in sorted(bench.machines.keys() - {name}):
        bench.cut(name, other)


def _start_renewed(bench, name, **options):
    for other in sorted(bench.machines.keys() - {name}):
        bench[other].reconfigure(bench.operator.chain, bench.bundle)
    bench.start(name, **options)
    bench.run(10)


@pytest.mark.parametrize("renewals", [1, 2])
def test_it_finishes_the_folders_own_broadcast_even_past_a_key_that_never_ran(renewals):
    bench = Bench()
    _cut_off(bench, "a")
    bench["a"].broadcast(b"setting")
    bench.run()
    [(_, id)] = bench.effects["a"].accepted
    for _ in range(renewals):
        _renew(bench, "a")
    _start_renewed(bench, "a")
    assert bench.payloads("b") == [b"setting"] and bench["a"].is_confirmed(id)
    assert bench["b"].closed == 1 + renewals


@pytest.mark.parametrize(("place", "renewals", "payloads"), [("", 1, 1), ("moved", 1, 1), ("", 2, 0)])
def test_it_votes_in_its_seat_unless_another_key_may_have(place, renewals, payloads):
    bench = Bench()
    for name in "ad":
        _cut_off(bench, name)
    bench["b"].broadcast(b"setting")
    bench.run()
    del bench.machines["d"]
    for _ in range(renewals):
        _renew(bench, "a")
    _start_renewed(bench, "a", fingerprint=place)
    bench["a"].attest()
    bench.run(10)
    assert len(bench.payloads("c")) == payloads
