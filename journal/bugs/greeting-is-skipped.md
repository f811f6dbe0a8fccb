# A member that never sees its greeting gets all later lines of an origin as `replayed`

Status: fixed

Rank 2. Found by reading `machine/deferred.py`, and on real processes by the testing of the core.

**How it showed.** A member has once started without a position, or lost its disk. Every line of some origin is then `replayed` there, even with `--after`, in five cases.

- It is overtaken by the history, and skips the first value of the origin's stream (script (`journal/bugs/scripts/core4/skipped_greeting_replays_for_ever.py` at b61f0fd)).
- That value loses its slot to one from the origin's lost disk (script (`journal/bugs/scripts/core4/lost_greeting_replays_for_ever.py` at b61f0fd)).
- The member is the origin, and defers that value.
- The origin joins, or loses its disk, while the member is down (script (`journal/bugs/scripts/core4/after_replays_new_member.py` at b61f0fd)). This lasted until the two met.
- The member restarts while its link to the origin is down (script (`journal/bugs/scripts/core5/one_link_down_replays.py` at b61f0fd)).

An origin also got its own new line as `replayed` if a seal made it send that again (script (`journal/bugs/scripts/core5/own_alarm_replayed_after_seal.py` at b61f0fd)).

**Cause.** A value that names the member's life shows that the rest of its stream is new. An origin named each life once, and only those that it had met.

**Fix.** Every value names a life until that member reports holding one that does (`machine/greetings.py`). A deferred value is read for greetings like any other. Each connection begins with
the last life of every member that the sender has met, and a status has those of the members that another cannot reach. A line of the present life is always new at its origin.
A newcomer [waits for that](ungreeted-at-a-change.md).

If n > 2f, two members that each reach n - f have a peer in common. Other groups have no liars, and there a status also passes on the last three lives that its sender has heard of,
for each member that it cannot reach. So a life travels along any chain of links, one link a second. Lives have no order, and one alone could be displaced by an older one that is heard of later.

**Cost.** While a member is down, each value is ten bytes longer for each of its lives that the peers name, unless the member has had its greeting in that stream. The first values after a start name all members.
Where n <= 2f, that can be three more lives of each member that is down.

**Tried.** Greeting again once the member's history begins after its greeting left all that it fetched meanwhile `replayed`. Believing the origin's count of what it had accepted at the
member's start would let a [liar repeat its lines](liars-repeat-delivered-twice.md).

**Test.** `tests/controller/test_greetings.py` at b61f0fd.
