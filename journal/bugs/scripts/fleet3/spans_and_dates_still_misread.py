"""Five CSV files that each give a wrong group that is clear. With --control, each lacks what sets it off."""

from reader_rig import CONTROL, main, read

SKIP = "--inactive", "skip"


def merged(**ends):
    """Groups of five, whose name, kind, budget and end date are on the first row alone."""
    rows = (
        f"{name},{name}-1,1 crash,40,{end}\n" + "".join(f",{name}-{at},,,\n" for at in range(2, 6))
        for name, end in ends.items()
    )
    return "Group,Controller,Failure kind,Budget,Decommissioned\n" + "".join(rows)


def no_limit_is_no_sign(fleet):
    text = "Group,Size,Failure kind,Max steps,Budget\nHarbour,7,2 crashes,3,90\nQuarry,7,2 crashes,,90\n"
    return read(fleet, f"{text}Pier,7,2 crashes,{'none' if CONTROL else 'no limit'},90\n")["Quarry"]


def end_spans_rows_of_groups(fleet):
    text = "Region,Group,Size,Failure kind,Budget,Decommissioned\nNorth,Harbour,5,1 crash,40,2020-03-01\n"
    text += f",Quarry,5,1 crash,40,{'2020-03-01' * CONTROL}\nSouth,Mill,5,1 crash,40,\n,Dam,5,1 crash,40,\n"
    return read(fleet, text, *SKIP).get("Quarry")


def end_spans_two_groups(fleet):
    text = merged(North="2020-03-01", South="2020-03-01" * CONTROL)
    return read(fleet, text, *SKIP, answers='blank."Decommissioned"."North" = "skip"\n').get("South")


def unsure_end_spans_a_group(fleet):
    text = merged(North="18/06/20" if CONTROL else "28/06/20", South="")
    return read(fleet, text, *SKIP, answers='value."Decommissioned"."28/06/20" = "skip"\n').get("North")


def unset_start_is_planned(fleet):
    starts = ["2090-06-01,", *["2015-03-12,Active"] * 3, f"{1999 if CONTROL else 9999}-12-31,Active"]
    rows = "".join(f"North,RTU-{at},1 crash,40,{one}\n" for at, one in enumerate(starts, 1))
    text = "Group,Controller,Failure kind,Budget,Install date,Status\n" + rows
    group = read(fleet, text, answers='future."Install date" = "skip"\n')["North"]
    return group if group["n"] != 4 else None


def scenario(fleet):
    """Each case returns a group that may not be clear."""
    wrong = 0
    ends = end_spans_rows_of_groups, end_spans_two_groups, unsure_end_spans_a_group
    for case in no_limit_is_no_sign, *ends, unset_start_is_planned:
        group = case(fleet)
        wrong += (is_clear := bool(group and not group["problem"]))
        fleet.say(case.__name__, f"is clear: {group}" if is_clear else "is right, or is asked about")
    return wrong


main(scenario)
