"""Drills: thousands of single broadcasts under attack, each with its own placement of the faulty nodes.

A drill's origin has rank 0, and its values are 0 and 1. It runs in phases, each until the group is quiet:
some nodes hear value 1, then all hear value 0, then all hear value 1. Deliver steps come last. A rule tests
one value and only ever turns true, so the outcome does not depend on timing.

The drills run side by side, one to a bit. Every `int` that is called a set of drills has bit d set if it
holds in drill d, and one message on a link says in which drills it was sent. Nothing here does I/O or asks a
checker.
"""
