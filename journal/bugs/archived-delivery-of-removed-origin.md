# A delivery from before the upgrade stays one after its origin is removed

Status: fixed

Rank 3. Found by the design of the archive.

**How it showed.** By reading: a program that read such an event after the removal got `delivery`, where a newer broadcast comes as `replayed`.

**Cause.** Converted events kept the label that they had at the conversion.

**Fix.** They are labelled when read, by whether their origin still has the key that it had before the upgrade.

**Test.** `test_an_unread_delivery_from_before_the_upgrade_is_replayed_once_its_key_is_removed` in tests/controller/migration/test_slips.py.
