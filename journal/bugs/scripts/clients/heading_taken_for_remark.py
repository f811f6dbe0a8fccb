"""A group's own row is left out as a remark, and its controllers join the group above."""

from clients_rig import CONTROL, judge


def headed(*names):
    text = "Group,Controller,Failure kind,Budget\n"
    for number, name in enumerate(names):
        text += f"{name},,,\n" + "".join(f",C{number}{index},2 liars,200\n" for index in range(7))
    return text


PLAIN = headed("North", "East", "South")
judge(
    [
        *(
            (
                name,
                headed("North", name, "South"),
                PLAIN,
                {"North": {"n": 7}, "East" if CONTROL else name: {"n": 7}},
            )
            for name in ("East (added 2026)", "(New) East", "*East")
        ),
    ]
)
