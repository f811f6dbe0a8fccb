"""The rules of a member, in which each start opens a stream of its own. Does no I/O."""
