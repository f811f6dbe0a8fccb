# Confirming what an inventory cannot show

## The problem

Four misreadings were known, and none raised a question: a rack "R9" for retired units among "R1" to "R8", a switch whose
model is numbered like its maker's relays, a merged cell that a CSV file saves as a blank, and a pool of retired units
called "Scrapyard". Each has the same bytes as a harmless file, so no better list of shapes can find them. Only the
engineer knows.

## Options

The corpus has 401 files that are labelled clear. The last column counts those that would ask something.

| Option | Finds | Clear files that ask |
|---|---|--:|
| Show the table, have it confirmed, and delete the checks of names, colours and remarks | All four, if the engineer reads it | 401 |
| Ask about each unread column of places, models or owners whose cells differ | The rack and the switch | about 50 |
| The same, if they differ within a group that has no size or network file (chosen) | The rack and the switch | 28 |
| Ask about each blank below a value in a CSV file (chosen) | The merged cell | 2 |
| Have the list of groups confirmed in every run | "Scrapyard" | 401 |
| The same at a terminal, binding every later run (chosen) | "Scrapyard", once anyone has confirmed | none without a terminal |

The first option was reasoned and not built. It would save about 1,000 lines. But a table of groups and sizes does not show
the one remark or struck-out name among 4,200 rows, which today's questions point at, and most of the corpus's 1,900 files
mislead in such a way. Each new export would need a new confirmation too.

A compulsory list of groups would stop every unattended program, for a mistake that changes no other group's size or
protocol. So an unattended run that nobody has confirmed still answers "Scrapyard", and says that the list is unconfirmed.

That run could also sign a rollout for it, which a dossier then vouched for. There were three ways to end that.

| Option | What it would stop |
|---|---|
| No answer without a confirmed list | Every unattended program, including those that only read answers |
| No signature without a confirmed list | Every unattended rollout, including those of groups that have run for years and those that a person approves as proposals |
| No signature for a *new* group without a confirmed list or an approved proposal (chosen) | Only a one-step rollout without a terminal, and only its new groups, until one line is in the mapping file |

The manual's usual way, a proposal and `fleet apply`, already shows each new group to a person, so it is unchanged. A dossier needs no rule of its own, since it names a group
without an epoch as a gap. A pool that an earlier release has signed for stays in its rollout until someone confirms the list.

The answer `harmless` is not `ignore`: a confirmed column is still watched for text of an unusual shape.

## Wrong guesses

- Asking about every blank below a value made each mixed fleet ask, since a group on a network leaves its budget blank.
  A group that repeats a value in adjacent rows has not merged that cell, so a blank below it is no question.
- The same rule for end dates asks once for each group with a retired controller. One question for the column now goes first.
- Calamine's blank for an `inlineStr` cell with its value in `<v>` was taken for one case. Trying 25 spellings of a cell
  showed six silent blanks, and a shared text with a damaged number that read as the first shared text. Such sheets are
  now rewritten in the usual form before Calamine reads them, which needs no refusal but for the last.
