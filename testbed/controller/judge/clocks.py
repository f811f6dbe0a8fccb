"""When wrong clocks can keep a start from ranking above its key's earlier runs.

Times here are what a clock showed, in seconds since the run began.
"""

SKEW_SECONDS = 1  # by which sound clocks may differ


def _errors(program, first, last):
    """All that its clock had between these times."""
    before = [0, *(error for at, error in program.clock_errors if at < first)][-1]
    return [before, *(error for at, error in program.clock_errors if first <= at <= last)]


def _shown(record, start, until, choose):
    """By peer that had spoken by then: when the start was, by that peer's clock."""
    return {
        peer: start.at + choose(_errors(record.programs[peer], start.at, until))
        for peer, at in (start.heard | start.timed).items()
        if at <= until
    }


def _outvote_one_clock(faults, peers):
    return bool(peers) and not any(faults.allow(peers - {one}) for one in peers)


def _may_follow(record, member, index, until, time, *, is_strict=False):
    """Whether a start saw what it would have seen if its own clock had gone back from that time.

    After a wrong clock of its own it may choose to follow one peer's, but not at a confirmed line's cost.
    """
    runs = record.programs[member].incarnations[: index + 1]
    ahead = {peer for peer, its in _shown(record, runs[-1], until, max).items() if its >= time} | record.liars
    was_wrong = not is_strict and any(each.clock_error for each in runs)
    return any(
        not terms.faults.allow(its) if was_wrong else _outvote_one_clock(terms.faults, its)
        for terms in record.certificates.values()
        if member in terms.roster and terms.at <= until and (its := ahead & set(terms.roster))
    )


def _had_reached(record, member, count, time, *, is_strict=False):
    """Whether one of its first so many starts had that time, by its own clock or by those it must follow."""
    runs = record.programs[member].incarnations
    return any(
        each.at + each.clock_error >= time
        or _may_follow(record, member, index, runs[index + 1].at, time, is_strict=is_strict)
        for index, each in enumerate(runs[:count])
    )


def _has_seen_it_go_back(record, peer, member, index, until):
    """Whether the peer has kept running since it answered an earlier start, whose clock was further ahead."""
    runs, starts = record.programs[member].incarnations, record.programs[peer].incarnations
    since = max(each.at for each in starts if each.at <= until)
    return any(
        since <= each.at
        and peer in each.timed
        and each.clock_error - runs[index].clock_error > each.timed[peer] - each.at + 2 * SKEW_SECONDS
        for each in runs[:index]
    )


def has_fallen_behind(record, member, earlier, later):
    start = record.programs[member].incarnations[later.incarnation]
    own, is_strict = start.at + start.clock_error, later.confirmed_at is not None
    return _had_reached(record, member, earlier.incarnation + 1, own, is_strict=is_strict)


def has_lost_time(record, member, earlier, later):
    """Whether the later line's start was behind the earlier one's, and its peers could not put it right.

    They can if most of those that have spoken are past that time, and are too many to be liars beside one
    fast clock, or an honest set has seen the member's go back. Otherwise the start sees what one with a right
    clock may see, and that one must not follow.
    """
    start, batch = record.programs[member].incarnations[later.incarnation], record.batches[later.line.batch]
    own, count = start.at + start.clock_error, earlier.incarnation + 1
    terms = record.certificates[batch.place[0]]
    shown = {peer: its for peer, its in _shown(record, start, batch.at, min).items() if peer in terms.roster}
    is_strict = later.confirmed_at is not None
    right = {
        peer
        for peer, its in shown.items()
        if its > own + SKEW_SECONDS and not _had_reached(record, member, count, its, is_strict=is_strict)
    } - record.liars
    knowing = {
        peer for peer in right if _has_seen_it_go_back(record, peer, member, later.incarnation, batch.at)
    }
    is_believed = _outvote_one_clock(terms.faults, right) or not terms.faults.allow(knowing)
    is_put_right = 2 * len(right) > len(shown) and is_believed
    return has_fallen_behind(record, member, earlier, later) and not is_put_right


def may_doubt_its_clock(record, member, sent, until):
    """Whether the line's start was behind an earlier one, or its peers' clocks have made it look so."""
    start = record.programs[member].incarnations[sent.incarnation]
    own = start.at + start.clock_error
    return _had_reached(record, member, sent.incarnation, own) or _may_follow(
        record, member, sent.incarnation, until, own + SKEW_SECONDS
    )
