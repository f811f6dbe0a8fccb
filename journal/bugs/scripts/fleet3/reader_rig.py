"""Reads made-up inventories with `fleet --dry-run`."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tools"))
from fleet_rig import CONTROL, main

__all__ = ["CONTROL", "main", "read"]


def read(fleet, text, *options, answers=""):
    """The groups by name, or None if the file is refused."""
    Path("fleet.csv").write_text(text)
    Path("fleet.mapping.toml").write_text(answers)
    done = fleet.run("fleet", "fleet.csv", "--dry-run", "--json", *options, codes=(0, 2))
    if done.returncode:
        return fleet.say(done.stderr.strip())
    return {group["name"]: group for group in json.loads(done.stdout)["groups"]}
