"""The programs beside each member, and the record of what they send and get back."""

import queue
import time

from testbed.recorders.controllers.starts_rig import shortened, spawn, within

VERDICTS = {"confirmed", "unconfirmed", "refused"}
READERS = "plain", "named", "saving"
"""One gives no position, one a name, and one the last position that it got."""


def is_answered(line):
    return bool(line.keys() & VERDICTS) or ("accepted" in line and not line["confirm"])


class Writer:
    """It has a thread of its own, since a member that has no room stops reading."""

    def __init__(self, client, urgent):
        self._client, self._urgent, self._waiting, self._sent = client, urgent, queue.SimpleQueue(), []
        spawn(self._write)

    def send(self, text, confirm=True, **expiry):
        self._waiting.put((text, {"confirm": confirm} | expiry))

    def close(self):
        self._waiting.put(None)

    def _write(self):
        for text, options in iter(self._waiting.get, None):
            options["urgent"] = self._urgent
            self._sent.append(
                {"text": shortened(text), "bytes": len(text), "sent": time.monotonic()} | options
            )
            self._client.ask("send", text=text, **options)

    def lines(self):
        by_id = {}
        for event in list(self._client.events):
            line = self._sent[event["line"] - 1] if "line" in event else by_id[event["id"]]
            line[event["event"]] = event
            by_id[event.get("id")] = line
        return list(self._sent)


class Run:
    """One process of a member, with three readers, and a writer for each lane."""

    def __init__(self, group, name, folder, is_sound, position):
        self.name, self.folder, self.is_sound, self.ended = name, folder, is_sound, None
        self.after, self.was_refused, self._group, self.began = position, False, group, time.monotonic()
        self.readers = {
            "plain": group.client(name).ask("follow"),
            "named": group.client(name, self._finish).ask("follow", reader="program"),
        }
        self.readers["saving"] = group.client(name, self._begin_anew)
        self.readers["saving"].ask("follow", **({} if position is None else {"after": position}))
        self.writers = [Writer(group.client(name), urgent) for urgent in (False, True)]

    @staticmethod
    def _finish(client, event):
        if "position" in event:
            client.ask("handled", position=event["position"])

    def _begin_anew(self, client, event):
        if event["event"] == "error" and not client.events[1:] and self.after is not None:
            self.was_refused, self.after = True, None
            self.readers["saving"] = self._group.client(self.name).ask("follow")

    def end(self):
        self.ended = time.monotonic()
        for writer in self.writers:
            writer.close()
        within(30, lambda: all(reader.has_ended for reader in self.readers.values()))

    @property
    def position(self):
        events = self.readers["saving"].events
        return next((each["position"] for each in reversed(events) if "position" in each), self.after)

    def lines(self):
        return [line for writer in self.writers for line in writer.lines()]

    def record(self):
        fields = "name", "folder", "is_sound", "began", "ended", "after", "was_refused"
        events = {kind: list(reader.events) for kind, reader in self.readers.items()}
        return {field: getattr(self, field) for field in fields} | events | {"lines": self.lines()}
