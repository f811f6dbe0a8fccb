"""Does an answer say that a checked file beats it, though the same request could not get that file?

One file is slower than the answer to `--prefer fastest`. The other is floodable, so an offer of it is
refused. With --control the request prefers the cheapest, and the second file has no floodable rule.
"""

from pathlib import Path

from answers_rig import CONTROL, ask, main, run

RECORDS = Path(__file__).resolve().parents[4] / "examples" / "records"


def is_named(answer):
    return any("beats this answer" in warning for warning in answer["warnings"])


def is_false_advice(address, file, n, *options):
    model = "--n", n, "--fault", "byzantine:2"
    run("check", file, *model, "--cluster", address)
    question = "search", *model, "--budget", 99, *options
    first = ask(*question, codes=(0, 20))
    return is_named(first) and is_named(ask(*question, "--from", file, codes=(0, 20)))


def scenario():
    address = ask("up", "--workers", 2)["address"]
    rule = "" if CONTROL else "\non Z from 1 of all: relay Z to all\n"
    Path("draft.rbp").write_text((RECORDS / "n10/byzantine2-n10-50-at-3.rbp").read_text() + rule)
    floodable = is_false_advice(address, "draft.rbp", 10, "--time", 0)
    options = "--time", 1, "--prefer", "cheapest" if CONTROL else "fastest"
    run(
        "check",
        RECORDS / "n7/byzantine2-n7-38-at-6.rbp",
        "--n=7",
        "--fault=byzantine:2",
        "--cluster",
        address,
    )
    answer = ask("search", "--n=7", "--fault=byzantine:2", "--budget=99", *options)
    slower = is_named(answer) and not CONTROL and min(one["steps"] for one in answer["protocols"]) < 6
    return (
        floodable or slower,
        f"said to beat the answer: a floodable file {floodable}, a slower one {slower}",
    )


main(scenario)
