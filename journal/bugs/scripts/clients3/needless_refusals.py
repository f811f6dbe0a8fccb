"""Ordinary inventories that are refused. All but the last were read right before c0c21ec."""

from reader_rig import PLAIN, listing, rig

NUMBERED = {"groups": ("1", "2", "3")}
NAMES = ", ".join(f"SS{i}-01" for i in range(11, 18))
COUNTS = "Group,Size,Crashes (0-3),Liars (0-2),Budget\nNorth,7,3,0,90\nSouth,7,0,1,90\n"
CASES = {
    "End of a line": listing("End", lambda i: ("Local", "Remote")[i % 2]),
    "Start and End of points": listing("Start,End", lambda i: f"{100 * i},{100 * i + 99}"),
    "Service to": listing("Service to", lambda i: "Hospital"),
    "Position in group": listing("Position in group", lambda i: i, **NUMBERED),
    "Member index": listing("Member index", lambda i: i, **NUMBERED),
    "Active setting group": listing("Active setting group", lambda i: 1 + i % 2, **NUMBERED),
    "Backup relay's model": listing(
        "Backup relay", lambda i: ("SEL-351", "SEL-751")[i % 2], name="RTU-1{:02}"
    ),
    "Assigned group": PLAIN.replace("Group", "Assigned group"),
    "Device and ASSETNUM": listing("ASSETNUM", lambda i: 1100 + i).replace("Controller", "Device"),
    "Substation and SITEID": listing("SITEID", lambda i: "KESTREL").replace("Group", "Substation"),
    "Substation and Bay nr": listing("Bay nr", lambda i: i).replace("Group", "Substation"),
    "1 under (0-2)": COUNTS,
    "one controller at each site": f'Group,Controllers,Failure kind,Budget\nNorth,"{NAMES}",crash:3,90\n',
    "room for more": listing("Remarks", lambda i: "Room for 2 more relays" * (i == 3)),
    "added long ago": listing("Remarks", lambda i: "2 relays added in 2019" * (i == 3)),
    "footer with stopped": PLAIN + "\nData logging at Colwick stopped in May\n",
    "footer with exceeded": PLAIN + "\nReport any budget that is exceeded to P&C\n",
    "a dash for none": "Group,Size,Max crashed,Max compromised,Budget\nNorth,7,3,-,90\nSouth,7,-,2,90\n",
}
refused = 0
for title, file in CASES.items():
    groups = rig.dry_run(PLAIN if rig.CONTROL else file)
    problems = [one["problem"] for one in groups.values() if one["problem"]] if groups else ["refused whole"]
    refused += bool(problems)
    print(f"{title}: {problems[0][:100] if problems else 'read'}")
rig.finish(refused, f"{refused} of {len(CASES)} files were refused")
