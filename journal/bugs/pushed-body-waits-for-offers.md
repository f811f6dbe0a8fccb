# An emptied member waited three seconds for a batch whose body it had

- **Found by:** `test_an_emptied_member_catches_up_about_as_fast_as_its_spare_capacity_allows`, which failed on half of all seeds.
- **How it showed:** The member had caught up, and stayed `recovering` for three more seconds.
- **Cause:** A gap gives a body that is being pushed as long as any source. The body came, but the member had missed the votes, and asked for offers only when that time was over.
- **Fix:** Once the body is there, the gap waits only as long as for votes.
- **Test:** The same.
