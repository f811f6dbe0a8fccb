# Rollouts, and rows that may be out of service

## Rollouts

Twenty groups took 40 commands and 720 file copies. The design questions were where the state lives and what counts as a change.

| Question | Options | Choice |
|---|---|---|
| State | A manifest beside the folders; or the folders themselves | The folders. A manifest can disagree with them after a crash or a hand edit, and the group file and the signed bundle already hold every fact that a comparison needs |
| A new epoch | Rewrite each controller's folder in place; or add `epoch-N` | Add. It appears by one rename, so a killed run leaves no half epoch, and the keys that controllers still run are never overwritten |
| A cheaper protocol is known | New epoch; or only say so | Only say so. Idle workers improve cells all the time, so every run would otherwise re-key a third of the fleet. `--renew` takes it |
| Folder names | Number the clashes; or derive each from its own name | Derive, with a hash when the name is not plain. Numbering would rename a group when another row is added, and that would look like a new group |
| `--first-start` | In the unit; or never | Never. A unit cannot tell a first start from a lost disk, and leaving it out is always safe |

Bundles are proved again locally before signing, once for each distinct protocol, so the signature does not rest on the cluster's word.

## Rows that may be out of service

Seven rows, two of them "Retired", gave a verified protocol for two liars to a group of five. Skipping such rows by default is as wrong as counting them: a
filter left on in a spreadsheet hides live controllers too. So the group gets a problem until `--inactive` decides.

A status column is read against a list of words that mean *in service*, since the list of ways to say otherwise has no end ("Awaiting parts"). Other
columns are read against a list of words that mean *gone*, and only at the start or end of a cell, so that "replaces a retired unit" passes.

The library that reads the values cannot see hidden rows or fonts. openpyxl can, but sees hidden rows only when it loads a whole workbook as objects, and
inventories may have 250,000 rows. One streaming pass over the sheet's XML with the standard library takes 70 lines, so we did that and did not time openpyxl.
