# A site is drawn under a code

Status: fixed

Rank 3. Found by the testing of the console's pages, in Chromium at ad3b774f.

**How it showed.** "Évry Süd" was drawn as "evry-su…fa546eeb", and a variant was called "buy 5a9ada31 to 72591fc5".

**Cause.** A network file has only ASCII names, and nothing else reached the pages.

**Fix.** The file that the reader makes keeps the sheet's spelling in a comment, which no proof or certificate reads. Drawings and the names of variants use it. A reversible name was the other choice, but would have changed the sites of groups that are in service.

**Test.** `test_a_site_is_drawn_under_the_name_that_the_sheet_gives_it` in tests/web/test_console_lists.py, and the last two in tests/study/test_variants.py.
