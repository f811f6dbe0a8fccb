"""With `--both separately`, a value on only some of a group's rows is not applied to the group."""

from clients_rig import CONTROL, dry_run, finish


def inventory(*rows):
    rows = [*rows, *[","] * (10 - len(rows))]
    lines = "".join(f"North,C{index},{row},200\n" for index, row in enumerate(rows, 1))
    return f"Group,Controller,Failure kind,Uniform,Budget\n{lines}"


FILES = {
    "on a row with no kind": inventory(",yes", "3 crashes,", "2 liars,"),
    "on the first kind's row": inventory("1 crash,yes", "3 crashes,"),
}
if CONTROL:
    FILES = {"on each kind's row": inventory("3 crashes,yes", "2 liars,yes")}
wrong = 0
for title, file in FILES.items():
    group = (dry_run(file, "--both", "separately") or {}).get("North", {"problem": "refused"})
    print(f"Uniform = yes {title}: {group['problem'] or group['fault']}")
    wrong += not group["problem"] and "crash:3,uniform" not in group["faults"]
finish(wrong, f"{wrong} of {len(FILES)} files lost `uniform` with no problem")
