# With another token in `RBFOUNDRY_TOKEN`, a command forgets the second coordinator

Status: open

Rank 3. Found by the testing of clients and connectors, on release 0.4.0.

**Promise.** `RBFOUNDRY_TOKEN` overrides the saved token, and a client moves to the other coordinator after 3 s of silence.

**How it shows.** A login with both coordinators is saved. With the first paused, `requests --cluster FIRST` answers in 3 s. With another valid token in
`RBFOUNDRY_TOKEN` it waits for the paused one alone.

**Cause.** `Session.__init__` in `client/session.py` takes the saved addresses only if the token is the saved one.

**Script.** [token_in_environment_drops_standby.py](scripts/clients/token_in_environment_drops_standby.py). Control: the saved token in the variable.
