"""The one rule by which two checkers agree, and in `trusted.json` the list of trusted code."""
