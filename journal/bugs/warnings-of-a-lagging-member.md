# Health calls a slow catching up a failure, and a restart hides a loss

Status: fixed

Rank 3. Found by a reading of the controller, and shown in the simulator.

**How it showed.** A member that was catching up over 64 kbit/s said that it "has not been able to fetch". And the hour's warning after a `missed` ended with a restart.

**Causes.** The first looked only at how long the member had lagged. The second kept its time in memory.

**Fix.** A lane in which bytes keep arriving has a warning of its own. The time of the last loss is saved.

**Tests.** `tests/controller/simulation/test_lag_warnings.py`.
