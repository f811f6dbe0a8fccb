<<<<<<< HEAD
# `keys --after` signs one member's private address

Status: fixed

Rank 2. Found by the testing of the operator's upkeep.

**How it showed.** A member was moved to another's tunnel, and could not restart.

**Cause.** The roster came from the editable part of the file.

**Fix.** It comes from the certificate.

**Tests.** `test_an_address_that_was_edited_in_a_copy_is_not_signed` in `tests/controller/certificates/test_keys_command.py`.
=======
# `keys` signed one member's private address for the whole group

Status: open

Rank 2. Found by the testing of the operator's tools, on release 0.6.0.

**How it showed.** The file given to `--after` had an edited address for d, by which one member reached it through a tunnel. An unrelated change moved d to that address, and d could not listen at its next start.

**Cause.** `_roster` in `cli/commands/keys.py` takes the addresses from the editable part of the file, and not from its certificate.
>>>>>>> main
