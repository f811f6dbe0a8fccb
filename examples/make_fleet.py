"""Writes examples/fleet.csv: a made-up inventory of 4,200 controllers. No name or figure in it is real."""

import csv
import random
from pathlib import Path

CONTROLLERS = 4200
REGIONS = ("North", "East", "South", "West", "Coast", "Highland")
SIZES = (7, 7, 7, 8, 9, 9, 9, 10, 11, 12, 12, 13, 14, 15, 16, 16)

# How often each requirement comes up, the ways in which people write it, its count, the least size that
# can meet it, and a tight budget as messages for each controller plus a constant.
REQUIREMENTS = (
    (30, ("Crash", "crash", "Fail-stop", "Power loss"), 3, 7, (4, -4)),
    (12, ("Crash", "Outage"), 2, 7, (3, -3)),
    (8, ("Crash (uniform)",), 3, 7, (7, 0)),
    (12, ("Compromised", "Byzantine"), 1, 7, (3, -3)),
    (26, ("Compromised", "Byzantine", "Cyber attack"), 2, 7, (6, 24)),
    (12, ("3 crashes or 2 compromised",), None, 9, (12, 24)),
)


def group_sizes(chance: random.Random) -> list[int]:
    sizes: list[int] = []
    while (left := CONTROLLERS - sum(sizes)) > 0:
        sizes.append(
            left if left <= max(SIZES) else chance.choice([n for n in SIZES if left - n >= min(SIZES)])
        )
    return sizes


def main() -> None:
    chance = random.Random(4200)
    with Path(__file__).with_name("fleet.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerows([["Controller inventory (made-up example)"], []])
        writer.writerow(["Controller ID", "Group", "Failure kind", "Count", "Message budget", "Address"])
        serials = iter(range(1, CONTROLLERS + 1))
        for number, n in enumerate(group_sizes(chance), 1):
            fitting = [requirement for requirement in REQUIREMENTS if requirement[3] <= n]
            _, spellings, count, _, (each, constant) = chance.choices(fitting, [r[0] for r in fitting])[0]
            budget = each * n + constant
            budget = chance.choice((budget, (budget // 50 + 1) * 50))
            group, kind = f"{chance.choice(REGIONS)} {number:03}", chance.choice(spellings)
            network = f"127.{1 + number // 256}.{number % 256}"  # Loopback, so that it runs on one machine.
            for host in range(1, n + 1):
                writer.writerow([f"C{next(serials):04}", group, kind, count, budget, f"{network}.{host}"])
        writer.writerow(["Total", CONTROLLERS])


if __name__ == "__main__":
    main()
