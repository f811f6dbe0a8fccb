# The operator's scenarios, before and after certificates

The old tests and scripts are at b61f0fd. New tests are in `tests/controller/certificates/`, unless their name starts with `test_rollout`, which is in `tests/fleet/`.

| Old | New | What differs, and why |
|---|---|---|
| `test_changes.py`: safe and unsafe changes | `test_changes.py` | A new key counts as a removal. The case of an unsigned epoch before more liars is gone, since no such epoch runs. |
| `test_changes.py`: `keys` writes nothing for an unsafe change | `test_keys_command.py`: a refusal writes nothing | It also uses up no number. |
| `test_changes.py`: an epoch that names its bundle | the same name in `test_keys_command.py` | |
| `test_changes.py`: a number out of range | `test_keys_command.py`: any other edit of a group file | More edits. |
| `test_commands.py`: each pair has its own key, and each epoch new ones | `test_keys_command.py`: each member has its own key and keeps it | There are no pair keys, and keys outlive epochs by design. |
| `test_commands.py`: `keys` refuses | `test_keys_command.py`: a refusal writes nothing | All ten cases, and 22 more. |
| `test_old_formats.py`: nothing is lost or doubled | `test_upgrade.py`: a start converts the folder; unconfirmed broadcasts | Each folder is compared with what its own release prints. **Weaker by design:** a member that was behind no longer fetches old broadcasts. |
| `test_old_formats.py`: positions and ids stay | the same name in `test_upgrade.py` | The same folders. |
| `test_old_formats.py`: the old history is pruned like any other, and takes no more room | `test_upgrade.py`: the old history is pruned first | The old count of 128 bytes for each entry is gone. |
| `test_old_formats.py`: a member with no disk fetches the old history | none | The old history is not served. |
| `test_old_formats.py`: a payload that belongs to nothing | `test_upgrade.py`: positions and ids stay | Only what an event points to is copied. |
| `test_old_ids.py` | `test_upgrade.py`: unconfirmed broadcasts are refused or sent again once | They get new ids, by design, and only on request. |
| `test_joining_after_upgrade.py`, `upgrade_sleeper_is_mute.py`, `sleeper_of_old_release_loses_lines.py` | `test_rollout_running.py`: a group goes on from an earlier release's data folders | No old epoch runs, so nothing can be forged in one. What a member alone had delivered before the upgrade stays with it. |
| `test_rollout.py`: a group whose epoch is not signed | `test_rollout.py`: an earlier release's rollout opens whole | Real folders of 0.4.0 and 0.5.0. |
| `test_rollout.py`: renewing moves a group to the key of the others | the same | It now needs the old key once, since that key signs the handover. |
| `test_rollout.py`: a folder that was put back (expected to fail), `restored_rollout.py` | the same name; one controller's folder puts right a backup | It passes with the key outside the folder. |
| `test_rollout.py`: a controller joins a running group | `test_rollout_running.py`: one reload lets a controller join, leave or change its key | One member is reloaded instead of all, and `replayed` no longer passes. Known protocols stand in for the search. |
| `test_rollout.py`: groups start from their folders | the same name in `test_rollout_running.py` | It runs the unit's own command. |
| the rest of `test_rollout.py`, `cut_rollout_shares_address.py`, `problem_hides_withdrawal.py` | `test_rollout.py` | Unchanged. |
| `renumbered_rollout.py` | `test_rollout_running.py`: a group that is started anew | The refusal is now required. |
| `rollout_walk.py --busy` | `test_rollout_running.py`: a busy group follows random changes | It compares order too, and does not pause 11 seconds between steps. It leaves out the two fault models that mix liars and crashes, and takes four steps. |
| Rotating `events.jsonl`; two writers of long lines on the FIFO | `test_rollout_running.py`: two writers mix nothing | The unit has neither any more. The sizes are the reports'. |
| `127.000.000.010` | `test_addresses.py`, `test_keys_command.py` | |
