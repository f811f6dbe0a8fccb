# Five things were lost on their way to a program

Status: fixed

Rank 3. Found by the testing of the connectors at ad3b774f, as smaller finds.

| How it showed | Cause | Fix |
|---|---|---|
| A floodable protocol's `protocol.json` said only `verified`. | Only the README had the caveat. | It has `floodable`. |
| A signed protocol's `verdict.json` lacked `signed` and `relies_on`. | Only `check` added them. | `export` adds them too. |
| The example interpreter passed an empty `traces.jsonl`. | It looked only for differences. | It wants a trace for every node. |
| `Client.metrics` returned half of the text behind a proxy. | Unlike JSON, the text did not show its end. | It ends with `# EOF`, and the client asks again without that. |
| A question with `seconds=nan` got a default search. | JSON makes null of such numbers. | The client refuses them in every field. |

**Tests.** tests/recheck/test_export_fields.py and tests/web/test_client_faults.py.
