# Sites that contradicted the network file passed

Status: fixed

Rank 3. Found by the testing of plain use.

**How it showed.** Sites under "Location", in an ignored column or in merged cells were not compared. Names that the network file listed were asked about.

**Cause.** Only filled cells under a few titles were compared.

**Fix.** Any column that names the file's sites is compared, blanks repeat the site above, and listed sites are harmless.

**Test.** `tests/fleet/rollout/test_networks.py`.

**What failed.** Judging a column without the rows of listed sites made a lone "Scrapyard" look like the one place of its group.
