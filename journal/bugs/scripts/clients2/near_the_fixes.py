"""Inventories that are one step away from those of blind_inventories.py."""

from rollout_rig import rig

PLAIN = "Group,Controllers,Failure kind,Budget\nNorth,7,crash:3,90\n"


def listing(title, cell, *, name="Controller", count=7, more="", last=""):
    rows = "".join(f"North,C{i},crash:3,90,{cell(i)}\n" for i in range(1, count + 1))
    return f"Group,{name},Failure kind,Budget,{title}\n{rows}{more}{last}"


def table(titles, row):
    return f"Group,{titles},Budget\nNorth,{row},90\n"


def ended(title, date):
    return listing(title, lambda i: "", more=f"North,C8,crash:3,90,{date}\n")


def footer(text):
    return listing("Make", lambda i: "SEL", last=text + "\n")


SEVEN, ASK = {"n": 7, "fault": "crash:3"}, None
CASES = [
    ("ticks, title 3 crashes", table("Size,3 crashes,2 liars", "7,1,0"), SEVEN),
    ("ticks, crash:3", table("Size,crash:3,byzantine:2", "7,1,0"), SEVEN),
    ("ticks, Crash <=3", table("Size,Crash (<=3),Byzantine (<=2)", "7,1,0"), SEVEN),
    ("ticks, Crash f=3", table("Size,Crash (f=3),Byzantine (f=2)", "7,1,0"), SEVEN),
    ("ticks, Crash x3", table("Size,Crash x3,Byzantine x2", "7,1,0"), SEVEN),
    ("ticks, crash_3", table("Size,crash_3,byzantine_2", "7,1,0"), SEVEN),
    ("ticks, no number", table("Size,Crash?,Byzantine?", "7,1,0"), ASK),
    ("ticks, flag", table("Size,Crash tolerant (1=yes),Byzantine (1=yes)", "7,1,0"), ASK),
    ("ticks, Y/N", table("Size,Crash (Y/N),Byzantine (Y/N)", "7,1,0"), ASK),
    ("ticks, note (1)", table("Size,Crashes (1),Liars (2)", "7,3,0"), SEVEN),
    ("ticks, note (1), yes", table("Size,Crash (1),Byzantine (2)", "7,yes,no") + "\n(1) Up to 3\n", ASK),
    ("ticks and count", table("Size,Crash,Byzantine,Faults", "7,1,0,3"), SEVEN),
    ("ticks, both", table("Size,Crash (up to 3),Liars (up to 2)", "7,yes,yes"), ASK),
    ("ticks, liars unread", table("Size,Crash (up to 3),Forgery proof", "7,yes,yes"), ASK),
    ("ticks, conflicting", table("Size,Crash (up to 3),Forged or conflicting messages", "7,yes,yes"), ASK),
    ("title 0-3", table("Size,Crashes (0-3),Liars (0-2)", "7,3,0"), SEVEN),
    ("range short", table("Controllers,Failure kind", '"RTU11-15, RTU21, RTU22",crash:3'), SEVEN),
    ("range dashed", table("Controllers,Failure kind", '"RTU-11-15, RTU-21, RTU-22",crash:3'), SEVEN),
    ("range stem", table("Controllers,Failure kind", '"S1-RTU1-5, S1-RTU8, S1-RTU9",crash:3'), SEVEN),
    ("range stem 2", table("Controllers,Failure kind", '"S1-RTU1-RTU5, S1-RTU8, S1-RTU9",crash:3'), SEVEN),
    ("range suffix", table("Controllers,Failure kind", '"C1A-C5A, C8A, C9A",crash:3'), SEVEN),
    ("range letters", table("Controllers,Failure kind", '"T1A-T1E, T2A, T2B",crash:3'), SEVEN),
    ("range spaced", table("Controllers,Failure kind", '"RTU1 - RTU5, RTU8, RTU9",crash:3'), SEVEN),
    ("range dots", table("Controllers,Failure kind", '"C1, C2, ..., C7",crash:3'), SEVEN),
    ("range etc", table("Controllers,Failure kind", '"C1, C2, C3 +4",crash:3'), SEVEN),
    ("range slash", table("Controllers,Failure kind", '"C1/2/3, C4, C5, C6, C7",crash:3'), SEVEN),
    ("range AB", table("Controllers,Failure kind", '"C1A/B, C2A/B, C3A/B, C4",crash:3'), SEVEN),
    (
        "pair names",
        table("Controllers,Failure kind", '"B1-B2, B2-B5, B5-B9, B9-B12, B12-B13, X1, X2",crash:3'),
        SEVEN,
    ),
    ("kind 3 crash or send", table("Size,Failure kind", '7,"3 crash or send forged messages"'), ASK),
    ("kind send", table("Size,Failure kind", '7,"2 can send messages, 3 may crash"'), ASK),
    (
        "kind brief",
        table("Size,Failure kind", '7,"up to 3 crash, or up to 2 send forged or conflicting messages"'),
        {"fault": "byzantine:2 or crash:3"},
    ),
    ("kind and", table("Size,Failure kind,Count", "7,crash and outage,3"), SEVEN),
    *(
        (f"ended {t} {d}", ended(t, d), SEVEN)
        for t, d in [
            ("End date", "2020-12-31"),
            ("Effective to", "31/12/2020"),
            ("Valid until", "31.12.2020"),
            ("valid_to", "20201231"),
            ("Valid to", "31-Dec-20"),
            ("Valid to", "Dec 2020"),
            ("Valid to", "44196"),
            ("Valid to", "2020"),
            ("EFF_END_DT", "2020-12-31"),
            ("Service end", "2020-12-31"),
            ("In service until", "2020-12-31"),
            ("Member until", "2020-12-31"),
            ("Left group", "2020-12-31"),
            ("Valid from", "2031-01-01"),
            ("Start date", "2031-01-01"),
            ("Disposal date", "2020-12-31"),
            ("is_deleted", "1"),
            ("Archived", "TRUE"),
            ("Deletion flag", "X"),
            ("Obsolete", "Y"),
        ]
    ),
    ("is_current", listing("is_current", lambda i: "1", more="North,C8,crash:3,90,0\n"), SEVEN),
    *(
        (f"second {t}", listing(t, lambda i: f"D{i}"), ASK)
        for t in [
            "Standby RTU",
            "Redundant controller",
            "Controller B",
            "Controller 2",
            "Secondary",
            "Backup",
            "Partner IED",
            "Main 2",
        ]
    ),
    *(
        (f"footer {t}", footer(t), ASK)
        for t in [
            "7 of 12 rows",
            "1-7 of 12",
            "Displaying 7 of 12 records",
            "Export truncated at 7 rows",
            "Exported data exceeded the allowed volume. Some data may have been omitted.",
            "Export stopped due to excessive size.",
            "(12 rows)",
            "12 rows selected.",
            "Records: 12",
        ]
    ),
    ("names of sites", listing("No. installed", lambda i: 2, name="Name", count=5), ASK),
    ("names and units", listing("RTUs on site", lambda i: 2, name="Name", count=5), ASK),
    (
        "names of people",
        "Group,Name,Email,Phone,Failure kind,Budget\n"
        + "".join(
            f"North,{who},{who[:3]}@example.org,555 010{i},crash:3,90\n"
            for i, who in enumerate(["Ann Lee", "Bob Ray", "Cy Young", "Di Moss"])
        ),
        ASK,
    ),
]
rig.judge([(title, file, PLAIN, {"North": SEVEN if rig.CONTROL else right}) for title, file, right in CASES])
