# An unused route looks direct, a key is listed twice, and backticks show

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** A route that a plan does not use was drawn as a plain link. The appendix "once for each key" listed a key twice. Backticks stood around `via`.

**Cause.** Only used links had labels. The appendix had an entry for each text, and texts can share a key. The sentence was written for a terminal.

**Fix.** An unused route is labelled with its way. A key has one entry with all its texts. Backticks become code.

**Test.** tests/web/test_console_lists.py.
