# Accepting a variant without losing an edit

## The problem

Release 0.8.0 wrote the file, read it back, and undid the edit if it was wrong. Tests found nine faults with three causes: the real file was the draft, only cells were edited, and the variant and the sheet
were changed by two pieces of code.

## One edit

| Option | Result |
|---|---|
| Edit the file and read it again for each variant | Not built. A reading of 400 groups takes about a second, and a study of them has 4,000 variants. A network file, or a group that is sent over the API, has no sheet |
| **Change a list of links, and derive both the network and the cells from it** | Chosen. `relinked` gives each link as it was and as it is. The reader's own `in_use` and `network_text` make the network, and the differences are the edits |

The draft is still read, and must have the variant's digests and rent. A test accepts drawn advice on 36 drawn workbooks, before and after LibreOffice has saved them.

## Formulas

| Option | Result |
|---|---|
| Keep the results, and ask for a calculation | Release 0.8.0. LibreOffice and the reader went on showing the old results |
| Calculate them | Not built. It needs a spreadsheet program, or all of its functions |
| Remove only the results that depend on an edited cell | Not built. Names, tables and `INDIRECT` hide what a formula reads, and a miss is a silent wrong figure |
| **Remove every result that refers to a cell, and refuse if the reader needs one** | Chosen. A formula of constants, such as `=8400/12`, keeps its result |

The cell's type must go with its result. An empty cell of the type "text from a formula" reads as a calculated blank.

## Replacing the file

| Option | Result |
|---|---|
| Write in place | Not built. It keeps the owner and every hard link, but a kill leaves half a workbook |
| Rename a draft, and fall back to writing in place | Not built, for the same reason |
| **Rename a draft that has the owner and the mode, or else refuse** | Chosen. The refusal lists the edits |

Two commands take turns by a lock on the folder. A person's program takes no such lock, so the bytes are compared just before the rename, and a file that a spreadsheet program has marked as open is refused.
A program that leaves no mark could still save in the instant between the comparison and the rename. Two CSV files cannot be renamed in one step, so a mark beside the inventory stops every reader until both are in place. Refusing such a variant would have stopped one command from serving several groups.
