# A new key turned unread commands into history

- **Found by:** The test of the controllers' clients, on real processes.
- **How it showed:** A command was a `delivery` at one member and `replayed` at another, whose program read it after the change.
- **Cause:** An origin counted as removed when its key had left the certificate.
- **Fix:** Only the removal of its name counts.
- **Test:** `a_new_key_leaves_its_names_unread_commands_as_they_were`.
