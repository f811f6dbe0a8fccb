"""A rig whose members run proven plans, by default on a square of four sites."""

from dataclasses import replace

from testbed.networks.bundles import square
from tests.controller.runtime.rig import QUICK, Rig, until


class NetworkRig(Rig):
    def __init__(self, folder, design=None, **limits):
        self.problem, self._plans = design or square()
        timing = replace(QUICK, overdue=1, reroute=1)
        super().__init__(folder, "eager", self.problem.ranks, "crash:1", **{"timing": timing} | limits)
        self.new_plans()

    def new_plans(self, pins=True, close=False):
        self.bundle, problem = self._plans, self.problem
        addresses = {name: self.listen(name) for name in self.names}
        self.operator.certify(
            self.names,
            problem.faults,
            self.bundle if pins else None,
            addresses=addresses,
            network=problem.network,
            close=close,
        )

    def relays(self, one, other):
        """Their names, in one string. None while the two are not connected."""
        for caller, peer in (one, other), (other, one):
            links, key = self.nodes[caller].links, self.key(peer)
            if key in links.channels and links.channels[key].was_dialled and key in links.router.routes:
                return "".join(map(self.operator.chain.name_of, links.router.routes[key]))
        return None

    def relayed_by(self, name):
        return [one for some in self.nodes[name].links.router.relay.open.values() for one in some]


async def running_plans(rig):
    """The rig's first epoch has no network, so this waits until that has closed and every member may send."""
    await until(lambda: all(node.machine.closed == 2 for node in rig.nodes.values()))
    await until(lambda: all(node.machine.past.is_known(urgent=False) for node in rig.nodes.values()))
