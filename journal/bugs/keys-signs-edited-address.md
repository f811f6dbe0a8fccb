# `keys` signed one member's private address for the whole group

Status: open

Rank 2. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** The file given to `--after` had an edited address for d, by which one member reached it through a tunnel. An unrelated change moved d to that address, and d could not listen at its next start.

**Cause.** `_roster` in `cli/commands/keys.py` takes the addresses from the editable part of the file, and not from its certificate.
