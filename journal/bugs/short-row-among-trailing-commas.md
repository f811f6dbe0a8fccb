# A short row passes where rows end with a separator

Status: open

Rank 1. Found by the testing of inventories.

**How it showed.** The header has five fields, and rows such as `Ashby,7,300,0,2,` have six. The whole rows are asked about, while `Carlton,7,300,2,` is clear as `crash:2` in place of `byzantine:2`. The same happens if the header ends with a comma too and most rows are short.

**Cause.** `rows._check_widths` picks one width and trusts each row that has it, even where most rows, or the header, have another.
