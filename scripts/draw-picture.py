"""Proves the tutorial's plan for n1, and prints docs/picture.svg, which draws it beside its network."""

import math
from itertools import combinations
from pathlib import Path

from rbfoundry.core.problem import Problem
from rbfoundry.explain.sites import site_map
from rbfoundry.language.stated_ranks import stated_ranks
from rbfoundry.proof.prove import prove_plan

EXAMPLES = Path(__file__).parents[1] / "examples" / "substations"
FAULTS = ["byzantine:1", "outage:1@site"]
LEFT, RIGHT, MIDDLE = 215, 665, 212
RADIUS, NODE = 128, 18
ANGLES = {"n1": -112, "n2": -68, "e1": 8, "e2": 52, "w2": 128, "w1": 172}
"""The nodes stand on a circle, so that no straight arrow passes through one."""

HEAD = """\
<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 880 440" width="880" height="440" role="img"
 font-family="Helvetica, Arial, sans-serif" font-size="15" text-anchor="middle" fill="#1f2933">
<title>A network of three substations, and the proven plan for one of its controllers</title>
<marker id="tip" viewBox="0 0 10 10" refX="9" refY="5" markerWidth="5" markerHeight="5" orient="auto">
<path d="M0 0L10 5L0 10z" fill="#0b5cad"/></marker>
<rect x="1" y="1" width="878" height="438" rx="12" fill="#fbfcfd" stroke="#9aa5b1"/>
<path d="M415 205h30v-10l22 17l-22 17v-10h-30z" fill="#9aa5b1"/>"""


def place(centre, angle, radius=RADIUS):
    return complex(centre, MIDDLE) + radius * math.e ** (1j * math.radians(angle))


def text(at, words, style=""):
    return f'<text x="{at.real:.0f}" y="{at.imag + 5:.0f}" {style}>{words}</text>'


def line(start, end, style):
    return f'<path d="M{start.real:.0f} {start.imag:.0f}L{end.real:.0f} {end.imag:.0f}" {style}/>'


def angle_of(site):
    return sum(ANGLES[node] for node in site.nodes) / len(site.nodes)


def links(sites, network):
    for first, second in combinations(sites, 2):
        link = network.links[network.nodes.index(first.nodes[0])][network.nodes.index(second.nodes[0])]
        start, end = (place(LEFT, angle_of(site), RADIUS - 10) for site in (first, second))
        middle = (start + end) / 2
        yield line(start, end, 'stroke="#7b8794" stroke-width="3"')
        box = f'x="{middle.real - 32:.0f}" y="{middle.imag - 19:.0f}" width="64" height="38"'
        yield f'<rect {box} fill="#fbfcfd"/>'
        yield text(middle - 9j, f"price {link.price}")
        yield text(middle + 9j, f"{link.delay} ms")


def messages(sends):
    for sender, receivers in sends.items():
        for receiver in receivers:
            start, end = place(RIGHT, ANGLES[sender]), place(RIGHT, ANGLES[receiver])
            along = (end - start) / abs(end - start)
            aside = along * 5j * (sender in sends[receiver])
            style = 'stroke="#0b5cad" stroke-width="2" marker-end="url(#tip)"'
            yield line(start + along * NODE + aside, end - along * (NODE + 2) + aside, style)


def substations(sites, centre, origin=None):
    for site in sites:
        ends = [place(centre, ANGLES[node]) for node in site.nodes]
        yield line(*ends, 'stroke="#dfe6ee" stroke-width="54" stroke-linecap="round"')
        is_top = math.sin(math.radians(angle_of(site))) < -0.9
        yield text(place(centre, angle_of(site), RADIUS + (30 if is_top else 46)), site.name)
        for node, at in zip(site.nodes, ends, strict=True):
            fill, ink = ("#0b5cad", "#ffffff") if node == origin else ("#ffffff", "#1f2933")
            yield f'<circle cx="{at.real:.0f}" cy="{at.imag:.0f}" r="{NODE}" fill="{fill}" stroke="#52606d"/>'
            yield text(at, node, f'fill="{ink}"')


def captions(centre, title, *lines):
    yield text(complex(centre, 26), title, 'font-size="18" font-weight="bold"')
    for number, words in enumerate(lines):
        yield text(complex(centre, 384 + 22 * number), words)


def picture():
    source = (EXAMPLES / "moor-n1.rbp").read_text()
    problem = Problem.on_network((EXAMPLES / "moor.toml").read_text(), FAULTS)
    problem = problem.ranked(stated_ranks(source, problem.ranks))
    proof, drawn = prove_plan(source, problem), site_map(source, problem)
    if proof.verdict.outcome != "verified":
        raise SystemExit("the plan is not verified")
    costs = f"{proof.verdict.messages} messages, price {proof.charges.price}"
    yield HEAD
    yield from links(drawn.sites, problem.network)
    yield from substations(drawn.sites, LEFT)
    yield from captions(
        LEFT,
        "You describe a network and its faults",
        "The group must survive one compromised",
        "controller, or the loss of any substation.",
    )
    yield from substations(drawn.sites, RIGHT, drawn.origin)
    yield from messages(drawn.sends)
    yield from captions(
        RIGHT,
        "rbfoundry finds a protocol and proves it",
        f"A broadcast from {drawn.origin} takes {costs}.",
        "Either every working controller delivers it, or none does.",
    )
    yield "</svg>"


if __name__ == "__main__":
    print("\n".join(picture()))
