# One signed page for the assessor

The evidence for the example fleet took 55 exports, one for each protocol. None was signed, and none said which groups ran it or which rows had asked for it.

| Option | Why it lost or won |
|---|---|
| An archive of those exports with a signed list of digests | Each export has 21 files and may spend 30 s on a SAT proof, and a reader has no place to start. |
| Signed JSON, with a page made from it | The assessor would read a page that the signature does not cover. |
| One page that carries its JSON, signed over every byte in a last line | What is read is what is signed. A browser's "save as" breaks the seal, and the check says so. |

Only the last was built. The seal lists a digest for each section, so a refusal names the group whose part was changed. The key in the seal is used only for the message, since the assessor brings the one that counts.

The check does not render the page again to compare it with the JSON, because a later release's templates would then refuse every older dossier. So a signer could make the two disagree, and the check's own output is what counts.

The dossier reads the inventory and asks the ledger when it is written, and does not just copy what each apply recorded. Otherwise a withdrawn proof or an edited row would not show, and folders of 0.5.0 would have no dossier.
The live run comes from the epoch's record where there is one, since a restored ledger may lack it.

For the example fleet on a shared machine, the page has 4.2 MB and takes 3.8 s. Its check takes 1.6 s, and 2.3 s with both proofs of every protocol.
