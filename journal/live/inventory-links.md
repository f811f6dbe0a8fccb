# Networks from a sheet of links

## The problem

A utility keeps its controllers on one sheet and its links on another. Release 0.7.0 said that the second "has no table", so each
group needed a TOML file, and a replaced controller had to be edited twice. A misread link is worse than a misread size: a
route that is taken for a fibre gives a true proof about a network that does not exist.

## Decisions

| Question | Chosen | Lost, and why |
|---|---|---|
| What the table becomes | The text of a network file. The checks of routes and of links listed twice, the keys, rollouts and the dossier then need no change. Errors have "entry 3" replaced by the row | Building a `Network` directly: the ledger and the re-checker take text, so it would be a second path to the same checks |
| How a CSV inventory names its links | In the column "Network file" | An option `--links`: a run that forgot it would treat a group with a budget as fully linked, and a proposal would have to carry one more path |
| Whose link a row is | That of each group with both ends, or of the one in a column Group. Shared ends are confirmed once | Always by site: the older example calls a substation of four groups "North" |
| Ends | Sites only | Controllers too: in a network file a later entry overrides an earlier, and a sheet gets sorted. Rows are put in one order instead, so sorting changes nothing |
| A `via` outside the group | An empty site, with the spans along the way taken from the table | Dropping it, which is the false proof above; refusing it, though routes through a neighbour's substation are common |
| Answers | Under their own prefix, `links` | Shared with the controllers' sheet: `inactive."Status" = "count"` or `--inactive count` would have put planned or hidden links into proofs |
| A delay of 2.3 ms | Rounded up, with a note | Refused, as in a network file: measured delays would each raise a question. `1.500` is still asked about |
| "Loss of one substation" | `outage:1@site`, whose answers already warn of partial losses | `crash:1@site`, which the words do not ask for. An earlier answer in the mapping file goes first, so nobody's model gets weaker |

## Wrong guesses

- The first version let unread columns have the harmless shapes of the controllers' sheet. "Path" is one of those titles and "Hub" a plain
  word, so a column of routes could have been passed over. Only identifiers, owners, people, grades and row numbers are harmless now.
- A network file confirms its controllers, so the reader skips its questions about odd and shared names for such a group. A network
  drawn from the same rows confirms nothing, and those questions stay.

## Files as people save them

The example's links were saved in 67 other ways, with other separators, line ends, number formats, titles and spoilt cells. None was misread and none crashed
the reader. Three kinds got a message that did not name the cause, and were mended: a row of units under titles that have units, a row with one
end, and a misspelt end, which was first reported as a doubt about the Substation column. An unknown column or title is still a question, as on any sheet.
