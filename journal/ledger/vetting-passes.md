# Vetting a pass without parsing it

## The problem

The ledger balances the accounts of every pass, and 90 to 95% of verdicts are passes. That took 220 to 275 µs in an assistant, which at 80,000 a second is 20 of the five replicas' 40 cores.
A profile put three quarters of it in the parser. Yet the accounts need only one thing from the text: which nodes are interchangeable.

## Options

| Option | Why not, or why |
|---|---|
| Let the worker state the classes | The ledger would take its word on the very thing that it tests |
| Cache parsed lines | Not built. A line's meaning depends on the roles' sizes and on the types before it, and a benchmark that repeats its texts would flatter any cache |
| A parser in C | Native code is for the checker and the screens |
| **Match the printed layout with one pattern** | Chosen. Workers send canonical text, in which every count is a numeral and every name is known |

`language/outline.py` accepts a text only if the whole of it is plainly right, limits included, and gives any other to the parser. So every refusal and its message are still the parser's. It is a second reader
of the language, and a test holds the two together on 48,000 spoilt texts. A verdict that may reach an engineer is still parsed, as is every one that is audited.

| 6,000 distinct verdicts in a loop, on a busy machine | µs a verdict |
|---|---|
| Parsing | 131, 145 |
| Matching | 44, 47 |

In an assistant it is about 85 µs, compression included. Most of the rest is building the verdict and its accounts from JSON. That was left alone: it is the trusted core's one reader, and with 500 workers each assistant is about 10% busy.
