# A member on a slow downlink never catches up

Status: fixed

Rank 2. Found by the simulator's tests of slow links.

**How it showed.** On 64 kbit/s, with payloads at 83% of that, a member got 31 of 59. After a short cut, with payloads of 4 KB at 60%, it got none of 512.

**Cause.** It found every source slow, and tried the next. Each began the body again, several rules fetched one batch at once, and the origin went on sending it too. After each slow attempt the member chose a later
target, and it threw away what the origin sent meanwhile.

**Fix.** A source goes on from the longest part that any has sent. If such a mixed body is wrong, nobody is blamed, and those peers' parts are kept apart for a minute. One search fetches a batch, and may ask the holders of those
that wait for it. The origin's copy is cancelled, a slow target is kept, and later batches are stored.

Only the first piece of a body now carries its header. A source is kept while the others have lately been as slow. An answer stops short of a body that has been begun, and such bodies are kept while their lane is being fetched.

**What that left.** About 7% of such a link went on pieces that come twice, when a fetch meets the origin's own sending. A member caught up with files of 40 KB at 80%, but not at 90%, nor with payloads of 4 KB at 80%.
The machine with streams [sends no body twice](../controller/streams-speed.md), and catches up at 90%. Payloads of 4 KB catch up at 70% but not at 80%, where their votes and headers fill the rest of the link.

**Cost.** One more kind of message.

**Tests.** Those on a slow downlink in `tests/controller/traffic/test_slow_links.py`.
