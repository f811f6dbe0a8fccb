"""Each clause of the nine rules, taken out of the real machine, with the written case that then fails.

A patch replaces a piece of one method, as `ast.unparse` prints it. With no piece, it puts a statement first.
If a change to the machine has removed the piece, planting fails, and the patch must be written anew.
"""

from testbed.streams.mutants import bare_words, clauses, corners
from testbed.streams.mutants.table import MUTANTS

__all__ = ["MUTANTS", "bare_words", "clauses", "corners"]
