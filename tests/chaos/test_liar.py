"""The attacks of a Byzantine member, on machines in one process."""

import pytest

from rbfoundry.live.liar import Liar
from tests.controller.rules.bench import Bench

pytestmark = pytest.mark.slow


def test_a_liar_with_a_new_key_signs_only_in_the_streams_of_that_key():
    bench = Bench()
    bench["d"].broadcast(b"so that its first stream outlasts the closing")
    bench.run(7)
    for other in "abc":
        bench.cut("d", other)
    old = bench.key("d")
    bench.operator.replace_key("d")
    bench.operator.certify("abcd", [bench.fault], bench.bundle, gone=(old,))
    for name in "abc":
        bench[name].reconfigure(bench.operator.chain, bench.bundle)
    bench.start("d")
    bench.run(7)
    bench.record()
    Liar(bench["d"], [bench.operator.keys("d")], 0).straddle_epochs()
    bench.run(7)
    assert any("Vote" in bench.kinds("d", other) for other in "abc")
    assert all(bench[other].health().members["d"] != "liar" for other in "abc")
