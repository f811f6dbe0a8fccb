# A broadcast that an upgrade sends again can be a second delivery

Status: fixed

Rank 3. Found by a reading of the controller, on release 0.6.0.

**How it showed.** A member that had pruned the first copy got the second as a `delivery`.

**Cause.** Only a converted history that held the broadcast made it `replayed`.

**Tried, and undone.** It was a `delivery` only where that history was whole, or reached back before it. A member that had pruned only another lane then got a new alarm
as `replayed`, which `test_a_group_goes_on_from_an_earlier_releases_data_folders` caught.

**Fix.** Releases 0.2.0 to 0.5.0 saved the highest id that they had pruned in each lane. The conversion keeps those, and a broadcast at or below its lane's is `replayed`. Release 0.1.0 saved only whose broadcasts it had pruned. There the bound is the origin's lowest kept id that was not late. If it kept none, all that the origin sends again is `replayed`.

Such broadcasts keep a version below all that a later run reads, so a restored copy cannot revive an old setting.

**Tests.** [The archive](../controller/streams-migration.md) has since replaced this fix and its tests. See `tests/controller/migration`.
