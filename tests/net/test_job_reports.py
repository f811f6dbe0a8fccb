"""What an engineer is shown of a job's report."""

from rbfoundry.cluster.messages import JobReport


def test_a_check_that_waits_for_shards_has_states_and_seconds_too():
    shown = JobReport(1, computed=2.04, progress={"delay": "it waits"}).shown()
    assert shown == {"phase": "sharded", "states": 0, "seconds": 2.0, "delay": "it waits"}
    assert JobReport(1, progress={"states": 7}, states=3).shown()["states"] == 7
