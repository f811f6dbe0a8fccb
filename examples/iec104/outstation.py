"""A simulated outstation on loopback with the one breaker of points.toml. It prints each command it gets.

Usage: python outstation.py PORT. It uses hat-drivers, which is under the Apache License 2.0.
"""

import asyncio
import sys
from contextlib import suppress

from hat.drivers import iec104, net

COMMON_ADDRESS, POSITION, SWITCH = 1, 100, 200
GOOD = iec104.IndicationQuality(invalid=False, not_topical=False, substituted=False, blocked=False)


class Breaker:
    def __init__(self):
        self.position = iec104.SingleValue.OFF

    def indication(self, cause):
        data = iec104.SingleData(self.position, GOOD)
        return iec104.DataMsg(False, 0, COMMON_ADDRESS, POSITION, data, None, cause)

    def answers(self, request):
        confirmation = request._replace(cause=iec104.CommandResCause.ACTIVATION_CONFIRMATION)
        termination = request._replace(cause=iec104.CommandResCause.ACTIVATION_TERMINATION)
        match request:
            case iec104.InterrogationMsg():
                return [confirmation, self.indication(iec104.DataResCause.INTERROGATED_STATION), termination]
            case iec104.CommandMsg(io_address=address, command=iec104.SingleCommand(value)):
                print(address, value.name, flush=True)
                if address == SWITCH:
                    self.position = value
                    return [confirmation, self.indication(iec104.DataResCause.REMOTE_COMMAND), termination]
                unknown = iec104.CommandResCause.UNKNOWN_IO_ADDRESS
                return [request._replace(cause=unknown, is_negative_confirm=True)]
        return []

    async def serve(self, connection):
        with suppress(ConnectionError):
            while True:
                for request in await connection.receive():
                    await connection.send(self.answers(request))


async def main(port):
    server = await iec104.listen(Breaker().serve, net.TcpAddress("127.0.0.1", port))
    print("listening", flush=True)
    await server.wait_closed()


if __name__ == "__main__":
    asyncio.run(main(int(sys.argv[1])))
