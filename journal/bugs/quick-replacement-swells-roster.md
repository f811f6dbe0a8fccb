# A worker that is replaced within seconds stays on the roster

Status: open

Found by the testing of the fix for [long-absent workers](check-forgets-long-absent-workers.md).

**How it showed.** One of two workers goes silent, and one with another name joins at once. Ten minutes later a check that is too large waits for a third worker. It ends if the replacement came 15 s later, or had the same name.

**Promise.** A check "waits until there are as many workers again", and "a new worker takes an absent one's place".

**Cause.** `Roster.heard` gives away a place only at the newcomer's first poll, when the silent worker still counts as present.

**Script.** `scripts/places/quick_replacement_swells_roster.py`. It takes thirteen minutes.
