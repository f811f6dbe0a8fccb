# A pair under Byzantine faults broke its promises

- **Found by:** Reviews of release 0.8.0.
- **How it showed:** A liar could pass on what a stolen old key had signed, or cause a false `missed`. An old folder kept broadcasts to itself.
- **Cause:** One correct member cannot check what the other says, and each guard added cases of its own.
- **Fix:** Such a pair is refused, and its rules are deleted. One certificate moves it to `crash:1`. Protocols for it still get their live runs.
- **Test:** `tests/controller/certificates/test_pairs.py`, with folders of release 0.8.0.
