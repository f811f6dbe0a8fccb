# A title with one bold word makes a workbook unreadable

Status: open

Rank 3. Found by the testing of inventories.

**How it showed.** A workbook whose title "Group name" has only its first word in bold is refused with "found no header row with a group column". The message does not name the format.

**Cause.** `workbook._marked` rewrites the title as `{bold: Group} name` before the header is looked for.
