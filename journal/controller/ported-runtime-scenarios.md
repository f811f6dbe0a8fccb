# The scenarios of processes, pipes and disks, before and after the rebuild

The old tests are in `tests/controller/` at b61f0fd, and the new ones in `tests/controller/runtime/`. "The same" means the same name, steps and assertions, on the new rig.
Its `settle` waits until all members are `up`, nothing is unconfirmed, their logs hold the same ids and every reader has read its own. Scenarios about the machine's rules are in `tests/controller/simulation/`.

## Tests

| Old | New | What differs, and why |
|---|---|---|
| `test_disk.py`: crashes across rounds, a torn record, a failed sync's page cache, modes, a database write that fails, a commit too large | `test_disk.py` | The same, but each commit is synced, since only that now writes it. With a failing database the member may stop before both halves are full, so the test allows 5 to 8 commits instead of exactly 8. All that were synced must survive, as before. |
| `test_disk.py`: a round that an earlier version spread over the file | none | Only the conversion reads old redo files now. |
| `test_damage.py`: flipped bits, a damaged record, a damaged page, a copy of an open folder | `test_disk.py` | The remedy is now a restart, and the test checks that the files are kept. New: 150 random bit flips, a lost SQLite log, and a comparison with a dictionary. |
| `test_damage.py`: a member stops rather than serve a damaged value | `test_restarts.py`: a damaged member serves nothing false | It must also rejoin. |
| `test_damage.py`: void keys leave every file | none | The folder holds no signing or link key. |
| `test_damage.py`: a disk that hangs | `test_restarts.py` | The same. |
| `test_power_loss.py` | `test_restarts.py`: power cuts under traffic | The same cuts and assertions. The image is taken when a sync ends, since a commit writes nothing before its sync. |
| `test_controller.py`: order, payloads, a group of one, the protocol's cost, pruning, health, folders, confirmation, urgent | `test_controller.py` | The cost is counted over ten batches. What was pruned may come as several `Missed`, whose counts must add up exactly. A file that is no database is set aside instead of refused. |
| `test_controller.py`: a disk that fails | `test_restarts.py` | Both the write and the sync fail, in turn. |
| `test_controller.py`: a restart without a position | `test_restarts.py` | **Weaker by design:** after a clean stop, unread events are `Replayed` too. None is skipped, and a new one is a `Delivery`. |
| `test_restarts.py`: rolling restart, crash of the whole group, lost disk, long partition, resets | `test_restarts.py` | The same, without the alarm "disk is older", since nobody detects that any more, and without the counts of the old machine's instances. The test of resets no longer disables fetching. |
| `test_restarts.py`: a new protocol, old files, a new member, a replaced one, refused files | `test_controller.py` | One member gets the files instead of all. A member with old files catches up instead of being refused. A replaced one must stop. |
| `test_old_disks.py`: any mix of stops and old copies | `test_restarts.py` | A member accepts nothing without a quorum, so the sender no longer waits. Every accepted broadcast must reach all, all must have one set, and one that a clean stop turned down must reach nobody. |
| `test_positions.py`: a position stays refused (three tests), one given out before a crash, a second iterator, a cancelled `reconfigure` | `test_restarts.py`, `test_controller.py` | The three are one, which refills the disk with and without a reader, over clean stops and crashes. |
| `test_positions.py`: no gap after a clean stop | none | Positions now jump at every start. |
| `test_listening.py` | `test_controller.py` | The same. |
| `test_liars.py`: a peer that floods is read slowly, tampering, strangers | `test_links.py`, `test_channel.py` | The flood is of empty frames. New: reflection, a replayed handshake, a borrowed name, a borrowed public key. |
| `test_node.py`: confirmations and the urgent lane | `test_input.py`: each line is accepted, confirmed and delivered | The lane is shown by an urgent line that passes a full window, not by reading the store. |
| `test_input.py`: the rest of a half-read line, a whole first line, answers at a stop, the mark | `test_input.py` | The same. |
| `test_output.py`: a dead reader, a clean stop, a power cut, half an event, pipes that do not block, a stalled reader, SIGHUP at the start, `unconfirmed` | `test_output.py` | The same. |
| `test_output.py`: a stop beside a slow reader | `test_output.py` | **Weaker by design** without `--after`: what was never printed is `replayed`. With `--after` it is exactly the rest, as `delivery`. |
| `test_output.py`: an unreadable input, an urgent line passes a full window, answers at a stop | `test_input.py` | The node is cut off after its start, since it accepts nothing before. The lines that were answered must be exactly those that arrive. |
| `test_output.py`: a stop answers every line before an urgent one | `test_input.py`: a stop answers an urgent line even if those before it found no room | Past the group's share, they are `refused`. |
| Expected to fail: half a line from a dead writer; an urgent line behind any amount; a FIFO that is opened anew | `test_socket.py`: a torn message; an urgent broadcast passes any amount. `test_input.py`: half a line at the end of a pipe | They pass on the socket. Between writers of one pipe [they are limits](shell.md#pipes). |

## Reports

"Ran" means that the report's own script was run unchanged on the new code, and that the product behaved.

| Report | Ran | Test |
|---|---|---|
| Few SQL variables | yes | `test_disk.py`: no statement has more variables |
| A copy drops the folder's lock | yes, with the peers up at first, since a member alone accepts nothing | `test_disk.py`: a copy of an open folder |
| Rot forges a delivery | yes | `test_restarts.py`: a damaged member |
| Rotated events are lost | yes | `test_output.py`: rotating the output file |
| Two writers' long lines are mixed | It still shows on a FIFO, which is a limit. The unit has none any more | `test_socket.py`: writers are never mixed |
| A stale command looks fresh | it has no script | `test_controller.py`, `test_socket.py`, `test_input.py`: expiry through each interface |
| A read error is swallowed; a failed write is skipped | yes | `test_input.py`: an input that cannot be read; `test_output.py`: pipes that do not block |
| A dead reader; a full output file; events lost at a power cut | yes | `test_output.py` |
| An alarm freezes the node; a slow reader blocks an alarm | yes | `test_output.py`: a reader that stalls |
| SIGHUP at the start; stale `unconfirmed` | yes | `test_output.py` |
| A second iterator; a refused position is accepted later; `--after` gives `replayed` | yes | `test_restarts.py`; `test_socket.py`: each client follows from its own position |
| `confirmed` for a lost id | yes | `test_controller.py` |
| A cancelled `reconfigure` | no: it expects health to list a member whose epoch has not begun | `test_controller.py`: refused files and a cancelled call |
| Half a line after a stop, during the exit, or of a file; a slow or steady reader at a stop; a new writer on the same FIFO; a name on loopback | yes | `test_input.py`, `test_output.py`, `test_controller.py` |
| `accepted` out of line order; an older line outranks an urgent one; a stop leaves lines unanswered | no: they need the old rig | `test_input.py`: the three tests with a full window |
