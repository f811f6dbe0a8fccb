# Liars that falsify what follows pruning and changes

The [simulator's](controller-simulator.md) liars never falsified `Last` or `Summary`, a parcel's `rival` or `doubled`, or the newer fields of `Hello`, `Past` and `Status`.
`--kind cunning` (`testbed/controller/cunning.py` at b61f0fd) is the changing run with liars that do, under the same judge. It is a kind of its own, so every
older seed gives the run that it did. Falsifying only what an honest member would send found nothing in 1,270 seeds, since few runs send a `Last`. These liars also send
such sections unasked, with true signatures.

About 3,000 seeds ran before the fix of the first row, and 2,400 after it. With both fixes, 1,089 fresh ones passed, as did 628 changing ones.

| Seeds | What they showed |
|---|---|
| 20078, 40226; 200092 and 300199 also pass since its fix | [gap-told-to-one](../bugs/gap-told-to-one.md) |
| 100202 | [false-mark-on-a-parcel](../bugs/false-mark-on-a-parcel.md) |
| 201567 | The open part of [unsigned-epoch-stays-open](../bugs/unsigned-epoch-stays-open.md). A removed member runs on, has never compared that epoch, and hears two liars where its files allow one |
