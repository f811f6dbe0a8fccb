# Adjacent groups of one name are joined despite a column or subtotals

Status: open

Rank 1. Found by the testing of inventories.

**How it showed.** A file that is sorted by group has Ring 1 twice: seven rows with North under Owner, Building or Department, and seven with South. Ring 1 is clear with 14 controllers. So it is if each block ends with `Subtotal,7`.

**Cause.** `columns._spread` compares only places and locations, and `groups._part` does not end a part at a total.
