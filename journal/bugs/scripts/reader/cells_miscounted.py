"""More files that are read to a wrong size or model with no problem."""

from reader_rig import HEADER, SEVEN, judge, pick, rows, with_column, workbook

SIX, ALL = f"{HEADER}\n{rows(count=6)}", f"{HEADER}\n{rows()}"
HOURS = "Group,Controllers,Failure kind,{},Budget\nAshford,7,crash,3,60\n"
SWITCH = f"{HEADER},Device type\n{rows(more=',RTU')}" + pick("Ashford,SW-01,,,Ethernet switch\n")


def comment(book, sheet):
    sheet.write_comment("B4", "Decommissioned Oct 2026")


judge(
    [
        ("132kV/33kV", f"{SIX}Ashford,{pick('132kV/33kV', '132kV')},3 crashes,60\n", SEVEN),
        ("Max outage (h)", HOURS.format(pick("Max outage (h)", "Max crashes")), pick(None, SEVEN)),
        ("a remark beside a group's name", ALL + pick("\nAshford,Budget under review\n"), SEVEN),
        ("a name with (replaced)", ALL + pick("Ashford,Ash-3 (replaced),3 crashes,60\n"), SEVEN),
        ("a name with (future)", ALL + pick("Ashford,Ash-8 (future),3 crashes,60\n"), SEVEN),
        (
            "Moved to Dover",
            with_column("Notes", pick("Moved to Dover")) + rows("Dover", more=","),
            pick(None, SEVEN),
        ),
        ("a cell's comment", workbook(ALL, comment), {"n": pick(6, 7)}),
        ("a switch among the controllers", SWITCH, SEVEN),
    ]
)
