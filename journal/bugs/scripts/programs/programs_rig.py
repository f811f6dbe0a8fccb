"""The rig of `nodes/`, for the scripts in this folder."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "nodes"))

import nodes_rig as rig

from rbfoundry.live import Controller, Group, Keys, load_bundle

__all__ = ["embed", "rig"]


def embed(g, name, **options):
    group, keys = Group.load(g.folder / f"{name}.json"), Keys.load(g.folder / f"{name}.keys")
    bundle = load_bundle(g.folder / f"{name}.bundle", group)
    return Controller(bundle, group, keys, g.data(name), listening=f"127.0.0.1:{g.port(name)}", **options)
