# Small faults of the studies' pages

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** "Edit and ask again" loaded what was typed last, without the workbook. The list had only ids. Messages on wrong files named no file. A network file's study suggested `--accept`. "done" had the badge of a warning.

**Cause.** The pages knew nothing of what a study had been sent.

**Fix.** The form is filled from the saved question, and sends its workbook again. A study has a label, which is its file's name, and which its errors use. The form names a file that is empty or of the wrong kind.

**Test.** tests/web/test_console_studies.py.
