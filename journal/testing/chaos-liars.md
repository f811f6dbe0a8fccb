# Liars in the controllers' fault test

## The problem

`chaos controllers` struck crashes, disks and links, and passed, while one liar could break the group's promise in nine
ways. All nine lay in what the runtime adds to the protocol, and no test attacked that over real sockets.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is a liar? | A client of our own that speaks the wire format, or the real controller with extra frames | The real controller. It keeps up with handshakes, epochs and reports for nothing, and the live run shares its attacks. Frames that are malformed only get a liar ignored, and the simulator covers them |
| When do members lie? | As one fault among the others, or from some point on | From some point on. A member that has forked its order stays faulty, and with f liars no disk may be lost besides. So the disk faults come first, and the attacks then run beside the faults that lose nothing |
| How is a stall seen? | Times in the history, or a shorter patience | A twelfth of the patience, 15 s by default, while only the liars act. Times would differ between machines, and the benchmarks hold the real target |
| How is eviction seen? | A slow program, or a member that is away | A member that is away while the liars broadcast more than the history holds. It needs the honest lines from its peers' histories, and may miss only the liars' |

## What went wrong

- The spam stopped after three broadcasts, and the test reported a stuck group. The fault was the liar's. It wrote whole
  payloads at once, its own links then reset the connection for unread bytes, and it never sent its votes again. An attack
  that dies quietly tests nothing, so a liar now paces its payloads and repeats what some member has not reported.
- The judge first took the `late` flag as evidence that versions had overtaken each other. At n=7 it saw none: every
  correct member had restarted without its position or its disk, and so got a liar's broadcasts as `replayed`, which has no
  such flag. The judge now compares the versions itself.
