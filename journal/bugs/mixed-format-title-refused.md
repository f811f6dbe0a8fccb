# A title with one bold word makes a workbook unreadable

Status: fixed

Rank 3. Found by the testing of inventories.

**How it showed.** A workbook whose title "Group name" has only its first word in bold is refused with "found no header row with a group column". The message does not name the format.

**Cause.** `workbook._marked` rewrites the title as `{bold: Group} name` before the header is looked for.

**Fix.** Titles are matched without the marks for weight and colour. A struck-out, tiny or raised part still makes a title unknown.

**Test.** `tests/fleet/inventory/test_shown.py::test_a_title_with_a_word_in_another_format`.
