"""A plan that neither annealer expresses is kept as a net. It serves only where it fits unchanged."""

from collections.abc import Sequence

import msgspec

from rbfoundry.core.protocol import mask
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import WIDTH, Gate, Net, is_delivery, reads
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import shape_of
from rbfoundry.search.plans.shapes.shape import NetRules, Shape


def placed_net(rules: NetRules, places: Sequence[int]) -> Net:
    """Each of its nodes has a place, and each place a node."""
    net = Net(len(places), msgspec.json.decode(rules.gates, type=dict[int, Gate]))
    return net.among([places.index(place) for place in range(len(places))])


def net_shape(ground: Ground, charges: Charges | None, net: Net) -> Shape:
    """Of any plan that a net expresses. `heard` says only how many messages each node sends to each."""
    net, heard = net.pruned(), [0] * net.size
    for node in range(net.size):
        signals = reads(
            tuple(term for slot, gate in net.gates.items() if slot // WIDTH == node for term in gate)
        )
        for sender in range(net.size):
            heard[node] |= (1 << min((signals >> WIDTH * sender & 255).bit_count(), 4)) - 1 << 4 * sender
    core = mask(slot // WIDTH for slot in net.gates if not is_delivery(slot))
    return shape_of(ground, charges, heard, core, (), NetRules(msgspec.json.encode(net.gates)))
