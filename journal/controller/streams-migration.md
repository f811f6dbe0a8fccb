# Moving data folders to the machine with streams

## The problem

The machine with streams shares no row with the machine with forks, and cannot verify or serve its batches. The first
design turned each old log into a local archive. A member that lagged, joined later or lost its disk would then never
get the earlier history, which withdraws saved data.

## The design

The group stops. Its folders are merged into one file, the *archive*. One certificate names the archive's digest and
closes every earlier epoch by force. Each member's first start converts its own folder.

| Part | Where, under `controller/` |
|---|---|
| Readers of disk formats 1 and 2, 3 and 4, 5 and 6 (release 0.7.0 writes 6) | `upgrade/tables.py`, `rows.py`, `batches.py`; all give a `Contents` |
| `make_archive(path, group, folders, earlier)` | `upgrade/collecting.py` |
| `ArchiveFile(path).check(digest)`, and the file's format | `upgrade/archive_file.py` |
| `migrate_folder(...)` and `take_archive(machine, path)` | `upgrade/migration.py` |
| The `missed` and the warning of a member that lacks the archive | `streams/archive.py` |

**A folder keeps its own log.** Every event keeps its number, position, id and version, and every reader its place. The
old database is opened read-only and the new one is built beside it, so a refusal changes no byte. One rename commits.
The new database has the group's certificates from that moment, so it accepts no other group.

**The archive takes a broadcast** from its origin's folder, or from more folders than may be Byzantine. A folder
contributes what it has delivered, what it holds for open epochs, and its own unconfirmed broadcasts.

| The member | What happens |
|---|---|
| Is level, and is given the file | It gets what only others had kept as `replayed`, and nothing is `missed`. |
| Holds exactly the archive's broadcasts | It computes the same digest, and needs no file. |
| Is not given the file otherwise | It reports one `missed`, and health warns until a start has the file. It votes and sends as usual. |
| Lags, is new or was emptied | The file gives it the rest, as `replayed`. If any folder had pruned or missed events, it also reports `missed` for each origin whose last broadcast it lacked, since the archive may begin after its own log ends. |
| Was down during the upgrade | The others go on without it, as a new group would. It converts whenever it comes back, with the latest files. |
| Has unconfirmed broadcasts | It is refused unless it is given an archive that holds them. They keep their first ids, and come as `replayed`. |
| Was down, and has unconfirmed broadcasts | The old group is gone, so the operator makes a second archive from the first and this folder, and signs it. All others then report `missed` until they are given that one. |

## Options that lost

- **Peers serve the archive.** The machine with forks did that for the history from before 0.6.0, in 359 lines and four
  message types, and two known losses remained. A file needs no rule and no message.
- **Send unconfirmed broadcasts again** (`enrol --resend`). They got a second id. Putting them into the archive keeps the first.
- **Convert with `enrol --data`, before the certificate exists.** Such a folder is bound to no group, which is how a folder of
  0.3.0 came to accept another. Only a start converts now. Where a folder from before 0.6.0 cannot tell its group, a
  signed archive that holds one of its broadcasts is the operator's word.
- **A certificate with no archive yet**, which could be signed while the group still runs. A member that lags could not
  know that it does, so its loss would be silent.
- **A digest of the file's bytes.** A level member would have to write the whole file to learn that it does not need it.
- **Keep each program's doubts exactly.** The old reader doubted places in each lane, and the new one doubts all up to one
  event. A series now doubts all up to the last event that it doubted. So an *unread* `delivery` from before that event
  becomes `replayed`, and never the other way round.

**A wrong guess.** The first version kept the rules' `Folder` row from the rehearsed start. The rules then saw a copied folder, which
waits for every member, and a group with one member down never confirmed anything. A converted folder must look empty
to the rules. That is also right for a backup from before the upgrade that is restored later.

## What was measured

- tests/controller/migration compares each recorded folder's events before and after, from each saved position, through the real
  driver, disks and sockets. The folders of 0.7.0 were written by its own programs (testbed/record_migration.py).
- Once, the final folders of 154 seeds of the old simulator were read by both machines' readers, from the start of each of their 1,259
  spans. 20,354 events were equal. 359 had turned from `delivery` to `replayed`, as above. None differed otherwise.
- 300,000 events of 100 bytes, from one folder of 0.3.0, on a busy machine: making the archive took 21 s of processor time, converting
  with it 24 s, and taking it into an empty folder 6 s. The process never had more than 90 MB. The file had 83 MB, and the new database 124 MB.
- The tests kill the process before each sync, rename and deletion. No real power loss has been tried.

## What is left out

- Archived events are never pruned, and do not count toward `--history`. The folder can take that much more space for good.
- This design trusted the file as it came. [The archive's seal](archive-seal.md) has the checks that followed.
- An archive can be made only from folders that have not been converted. Keep the copies, or the file.
- The file is taken at a start, not on SIGHUP.
- `upgrade/` has about 1,370 lines. The old formats already go straight to the new log, but their readers are most of it.

The commands are in [the operator's entry](streams-operator.md), and the steps in [the manual](../../docs/controller-changes.md#upgrade-from-070-or-earlier).
