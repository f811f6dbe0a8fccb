"""Rows that each give a quantity are read as one size, if they are as many as the quantity."""

from clients_rig import judge


def inventory(title, *quantities):
    rows = "".join(f"North,Model {chr(65 + i)},{count},1 crash,200\n" for i, count in enumerate(quantities))
    return f"Group,{title},Qty,Failure kind,Budget\n{rows}"


judge(
    [
        ("3 models of 3 each", inventory("Model", 3, 3, 3), inventory("Model", 3, 3), {"North": {"n": 9}}),
        (
            "4 devices of 4 each",
            inventory("Device", *[4] * 4),
            inventory("Device", 4, 4),
            {"North": {"n": 16}},
        ),
    ]
)
