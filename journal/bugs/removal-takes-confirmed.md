# A removed member leaves with confirmed broadcasts

Status: fixed

Rank 1. Found by the testing of changes and liars on real nodes.

**How it showed.** After b was replaced while c restarted, c and d were `up` without five confirmed broadcasts, and with no `missed`.

**Cause.** A removed member stopped at once, and its peers hung up on it.

**Fix.** It names its heads and serves them until members that cannot all fail have them (`machine/leaving.py`). The members dial it, since it may not know of its removal. It may also restart with the files that remove it.

**Tests.** Those from `test_a_removed_member_hands_over_before_it_stops` on in `tests/controller/simulation/test_removal.py`, and `tests/controller/runtime/test_leaving.py`.

**What failed.** At first it counted only the members that it could reach itself. On a network with one neighbour down it then never stopped, which `chaos controllers` showed. Its neighbours now ask the others for it.

**Cost.** A removed member runs on while too few members are in reach. Until closing, a stolen key can hand each member one list of broadcasts without an accomplice. They come as `replayed`.
