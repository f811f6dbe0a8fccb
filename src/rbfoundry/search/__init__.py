"""The untrusted search: walks propose candidates, their own attacks thin them, the checker judges the rest.

Nothing here holds or reads a known protocol. A bug in this package costs time, never a false pass.
"""
