# `--accept` fails for a group that has a network file

Status: fixed

Rank 3. Found by a new user's test of studies.

**How it showed.** A purchase with a rent was always refused. Every refusal told the user to name a new network file, which it had just deleted. On a share without hard links, the command failed with a bare error number.

**Cause.** The draft's rent was compared with the variant's, but a network file keeps no rents. The refusal listed only the edits of cells. And only one of the errors by which a file system refuses links was known.

**Fix.** Rents are compared only for a sheet of links, and a refusal prints the file. Any failure of the link leads to an exclusive creation, which fails in the same way if the file exists.

**Tests.** `test_a_refusal_prints_the_network_file_that_a_purchase_with_a_rent_would_get` in [test_accepting.py](../../tests/study/test_accepting.py), and [test_durable.py](../../tests/system/test_durable.py).
