"""Names the useful states that a run has reached. A simulator that reaches none of them proves nothing."""

from collections import Counter

from testbed.controller.judge.record import MISSED


def reached(world):
    record, states = world.record, set()
    places = {}
    for member, event, batch in record.lines():
        program = record.programs[member]
        states.add(event.kind)
        if places.setdefault((member, batch.lane, batch.place), batch.hash) != batch.hash:
            states.add(
                "both sides of a liar's fork"
                if batch.origin in record.liars
                else "both sides of a lost folder's fork"
            )
        if batch.origin in record.liars:
            states.add("a liar's line")
        if any(epoch > batch.place[:2] and at < event.at for epoch, at in program.entered.items()):
            states.add("a line that was handed over")
        if (removal := record.removal(batch.origin)) and removal.at < batch.at:
            states.add("a line signed by a removed key")
    for member, program in record.honest():
        epochs = list(program.entered)
        everyones = {epoch for _, each in record.honest() for epoch in each.entered}
        facts = {
            MISSED: any(event.kind == MISSED for event in program.events),
            "a refused line": any(each.refused for each in program.sent),
            "a refused position": any(incarnation.refused for incarnation in program.incarnations),
            "an empty folder": any(incarnation.kept_until == -1 for incarnation in program.incarnations),
            "an old folder": any(incarnation.kept_until >= 0 for incarnation in program.losses()),
            "a round": any(round for _, round in epochs),
            "a round without liars": any(round for _, round in epochs) and not record.liars,
            "an epoch slept through": any(
                epochs[0] < each < epochs[-1] for each in everyones - set(epochs) if epochs
            ),
            "a converted folder": program.converted,
            "a new key on an old folder": program.inherited,
            "a further reader": any(reading.events for reading in program.further),
            "a new member": record.joined(member) > 1,
            "a second key for a name": len(member) > 1,
            "a liar shown in health": any("liar" in each.states.values() for each in record.healths),
        }
        states.update(name for name, holds in facts.items() if holds)
    for terms in record.certificates.values():
        facts = {
            "a closed epoch": terms.closed_before,
            "too many liars": record.is_overrun(terms),
            "placements": terms.faults.placements,
            "a change of model": terms.faults.thresholds != record.certificates[1].faults.thresholds,
            "plans that differ": len({protocol.name for protocol, _ in terms.plans.values()}) > 1,
        }
        states.update(name for name, holds in facts.items() if holds)
    return Counter([*states, *(f"`{name}` sent" for name in world.tap.counts)])
