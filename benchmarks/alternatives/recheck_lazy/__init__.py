"""The re-check design that was replaced: plain SAT, with circles of sends forbidden as they turn up.

It is up to 30 times slower on protocols with one role a node. See journal/proof/recheck-answer-sets.md.
"""
