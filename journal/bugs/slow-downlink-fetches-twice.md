# A member on a slow downlink never catches up

Status: partly fixed

Rank 2. Found by the simulator's tests of slow links.

**How it showed.** On 64 kbit/s, with payloads at 83% of that, a member got 31 of 59. After a short cut, with payloads of 4 KB at 60%, it got none of 512.

**Cause.** It found every source slow, and tried the next. Each began the body again, several rules fetched one batch at once, and the origin went on sending it too. After each slow attempt the member chose a later
target, and it threw away what the origin sent meanwhile.

**Fix.** A source goes on from the longest part that any has sent. If such a mixed body is wrong, nobody is blamed, and those peers' parts are kept apart for a minute. One search fetches a batch, and may ask the holders of those
that wait for it. The origin's copy is cancelled, a slow target is kept, and later batches are stored.

**Still open.** Headers on pieces of 2 KB take an eighth of such a link, and changes of source a little more. So a member catches up while payloads take 70% of it, but hardly at 80%.

**Tests.** The last two in `tests/controller/simulation/test_traffic.py`. One case is expected to fail.
