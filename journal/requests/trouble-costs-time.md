# What it costs that trouble never becomes an answer

[queued-proof.md](../bugs/queued-proof.md) and the bugs beside it replaced timers with measures of computing, and made requests wait for more resizing.
