# `keys --after` signs one member's private address

Status: fixed

Rank 2. Found by the testing of the operator's upkeep.

**How it showed.** A member was moved to another's tunnel, and could not restart.

**Cause.** The roster came from the editable part of the file.

**Fix.** It comes from the certificate.

**Tests.** `test_an_address_that_was_edited_in_a_copy_is_not_signed` in `tests/controller/certificates/test_keys_command.py`.
