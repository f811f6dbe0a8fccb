# Some bad input is taken, and some good input is refused

Status: open

Rank 3. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** Bad input exits with 2. An id is 1 to 64 letters, digits or `_.@-`. A check has at most 1,024 shards.

**How it shows.** See the table.

| Input | What happens | Where |
|---|---|---|
| `submit --id _north` | It is refused, by a message that allows it | `require_name` in `api.py` |
| `submit --id ""`, as from an unset variable | It gets a random id, so a repeat makes a second request | `Client.submit` |
| `requests --find` with bytes that are not UTF-8 | A traceback, and exit 1 | `_query` in `client/calls.py` |
| `check --cluster --shards 1025` | It is accepted, up to 4,096 | `MAX_SHARDS` in `coordinator/service.py` |
| `--cluster a..localhost:9` | It is tried again and again, as if the cluster were down | `_ADDRESS` in `access.py` |
| `credentials --host a,b` or `--host a:7400` | It makes a certificate for that string, which is no host's name | `cli/commands/credentials.py` |

Also, not in the script: `live --cluster --credentials` needs a token too, which docs/live.md does not say.

**Cause.** Each place in the table tests too little or too much.

**Script.** [bad_input_slips.py](scripts/clients/bad_input_slips.py). Control: the nearest input that is plainly good, or plainly bad.
