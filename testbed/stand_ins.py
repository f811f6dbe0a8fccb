"""Stand-ins for controllers. They make the real handshake and answer status queries, but run no machine."""

import asyncio

from rbfoundry.controller.channel import Channel, Owner
from rbfoundry.controller.queries import Queries, Report


class StandIn(Owner):
    """It says that all is well. Change `report`, `newest` or `certificates` to make it lie."""

    def __init__(self, group, keys):
        super().__init__(keys, group.certificate.group)
        self.report = Report(group.epoch, group.epoch, dict.fromkeys(group.names, "up"), [])
        self.newest, self.certificates = group.epoch, list(group.signed)
        self._monitor, self._queries = group.certificate.monitor, Queries()
        self._monitors = {certificate.monitor for certificate in group.chain}
        self._digests = {certificate.number: certificate.digest for certificate in group.chain}

    async def serve(self, listening):
        return await asyncio.get_running_loop().create_server(lambda: Channel(self), sock=listening)

    def answers(self, channel):
        return self._queries.has_room(channel)

    def newest_certificate(self):
        return self.newest

    def newest_digest(self):
        return self._digests.get(self.newest, b"")

    def certificates_for(self, key, after):
        return self.certificates[after:] if key in self._monitors else []

    def admits(self, channel):
        return channel.peer_key == self._monitor

    def on_open(self, channel):
        self._queries.answer(channel, self.report)
