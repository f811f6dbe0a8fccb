"""The promises to further readers, and about the history from before an upgrade."""

from testbed.controller.judge.confirmed import within_the_models
from testbed.controller.judge.record import DELIVERY, MISSED, Violation


def further_readers_get_no_repeat(record):
    """Each gets a line once, and as a `delivery` only if it is new since that reader began.

    `once` judges a line that looks new to the first reader too.
    """
    for member, program in record.honest():
        for reading in program.further:
            earlier, seen = {event.line for event in program.events[: reading.before]}, set()
            earlier -= {each.line for each in program.events[reading.before :] if each.kind == DELIVERY}
            for event in (each for each in reading.events if each.line):
                if event.line in seen or (event.kind == DELIVERY and event.line in earlier):
                    raise Violation("readers", f"a reader of {member} got {record.tell(event.line)} again")
                seen.add(event.line)


def further_readers_lack_nothing(record, correct):
    for member in correct:
        program = record.programs[member]
        for reading in program.further:
            is_told = any(each.kind == MISSED and each.origin is None for each in reading.events)
            if reading.incarnation == len(program.incarnations) - 1 and not is_told:
                got = {None, *(event.line for event in reading.events)}
                for line in {event.line for event in program.events[reading.before :]} - got:
                    raise Violation("readers", f"a reader of {member} lacks {record.tell(line)}")


def old_history_comes_once(record):
    for member, program in record.honest():
        in_a_run = [(each.incarnation, each.payload) for each in program.imported if each.kind != MISSED]
        as_news = [each.payload for each in program.imported if each.kind == DELIVERY]
        if any(len(set(each)) < len(each) for each in (in_a_run, as_news)):
            raise Violation("old history", f"{member} got a broadcast of an earlier release twice")


def old_history_arrives(record, correct):
    """What all had at the upgrade is owed like a confirmed line, and so is what an honest set still has.

    Such broadcasts bear no signature, so fewer holders cannot be told from liars that have made them up.
    If the faults have left that few, a member must wait for a holder that is down, or go without.
    """
    first, newest = record.certificates[1], record.certificates[max(record.certificates)]
    counts = [record.programs[member].converted for member in first.roster]
    down = [member for member, program in record.programs.items() if program.is_down]
    for number in range(1, max(counts) + 1):
        told = {
            member: [each.at for each in record.programs[member].imported if each.payload == b"%d" % number]
            for member in correct
        }
        holders = [member for member in correct if any(map(record.programs[member].still_has, told[member]))]
        others = [
            member for member, each in record.honest() if member not in correct and each.has_old(number)
        ]
        must_wait = holders and (not others or not set(others).isdisjoint(down))
        is_safe = number <= min(counts) and within_the_models(record, 1, 0, down) and not must_wait
        if is_safe or not newest.faults.allow(holders):
            for member in (each for each in correct if not told[each]):
                raise Violation("old history", f"{member} lacks broadcast {number} of an earlier release")


CHECKS = (further_readers_get_no_repeat, old_history_comes_once)
CHECKS_AT_REST = (further_readers_lack_nothing, old_history_arrives)
