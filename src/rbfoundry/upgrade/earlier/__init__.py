"""The catalog's rules up to format 7, for the entries that an earlier release left unapplied in a log.

A replica that was killed applies its last entries again. Their results were acknowledged, so they must write
the rows that they wrote then. These rules are frozen, and tests/upgrade/test_replay.py pins them. They share
with the catalog only what has never changed. Before you change such a function there, copy it here.
"""
