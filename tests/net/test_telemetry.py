"""Logs stay bounded."""

import json
import logging

from rbfoundry.net import telemetry


def test_a_log_keeps_its_last_two_parts(tmp_path, monkeypatch):
    monkeypatch.setattr(telemetry, "LOG_BYTES", 1000)
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "level", logging.root.level)
    telemetry.start_logging("role", tmp_path)
    for number in range(100):
        logging.getLogger().info("counted", extra={"number": number})
    logging.root.handlers[0].close()
    older, newer = tmp_path / "role.log.1", tmp_path / "role.log"
    assert set(tmp_path.iterdir()) == {older, newer}
    assert 800 < older.stat().st_size <= 1000
    numbers = [json.loads(line)["number"] for line in (older.read_text() + newer.read_text()).splitlines()]
    assert numbers == list(range(numbers[0], 100))
