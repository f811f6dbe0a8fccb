# Around a change of members, new lines come as `replayed` although the program passes its position

Status: fixed, unless new members are a quorum by themselves and meet no old one

Rank 3. Found by the testing of the core, on real processes. It needs a member that has once started without a position.

**How it showed.**

- Two members join at once, and meet each other first (script (`journal/bugs/scripts/core7/two_joiners_greet_nobody.py` at b61f0fd)). One does the same if it starts over two seconds before the others get their files.
- An origin restarts with files that remove a member, while the old epoch still serves (script (`journal/bugs/scripts/core7/leaver_is_not_greeted.py` at b61f0fd)).
- A new member first meets the replacement of a dead one, which has an old name and an empty disk (script (`journal/bugs/scripts/core9/joiner_meets_a_replacement.py` at b61f0fd)). The first fix left this.

**Cause.** The lines [greeted](greeting-is-skipped.md) nobody, or not that member. Any peer's hello counted as telling a newcomer of the others, and it gave up two seconds after its start.
And only the newest epoch's members were greeted.

**Fix.** A newcomer places nothing until it has met each old member, or more peers have named its life than can lie. Its two seconds begin once it has met n - f members, or more
old ones than can lie, each of which has named the life of one that it has not met. The members of every open epoch are greeted (`machine/greetings.py`).

**Cost.** A new member that no old one has reached does not deliver its own lines either.

**What stays.** New members that are n - f by themselves must deliver, since the old ones may all be dead. They know no life to greet, so an old member gets those lines as `replayed`:
it cannot tell them from lines that a lost life of its own has had.

**Test.** The last six in `tests/controller/test_greetings.py` at b61f0fd. The one for what stays is expected to fail.
