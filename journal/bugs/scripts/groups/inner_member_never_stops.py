"""Site c is removed, and the rest, which are all linked, go back to one protocol. Nothing fails.

c2 has links only inside its site, and never stops. In the control it also has a link to a1.
"""

from groups_rig import main, rig


async def scenario(g):
    g.links = "a-b a1-c1 b1-c3" + " a1-c2" * rig.CONTROL
    await g.begin(["a1", "a2", "b1", "b2", "c1", "c2", "c3"], "crash:1")
    await g.certify(g.members[:4], links="all")
    await g.give_files()
    have_stopped = await rig.within(150, lambda: not any(map(g.runs, ("c1", "c2", "c3"))))
    await g.show()
    return not have_stopped


main(scenario)
