# `fleet status` says `ok` although the controllers lack their new node options

Status: fixed

Rank 3. Found by the testing of the operator's tools, on real processes at cc80bdd0.

**How it showed.** A change gave commands an expiry. The operator reloaded the controllers where the apply had said to restart them. The status was `ok`, and commands went out without an expiry.

**Cause.** Options are read only at a start, and a report named only the files of the last reload.

**Fix.** A report also names the epoch of the files at the controller's start. The status key lists the epochs that gave each controller other options, and a match is `drift`. Release 0.8.0 ignores both new fields, and its controllers are not judged in this way.

**Test.** `test_a_controller_that_was_only_reloaded_lacks_its_new_options` in tests/fleet/status/test_command.py.
