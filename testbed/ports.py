"""Ports for tests whose servers bind their own sockets."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager


@contextmanager
def reserved_ports(count: int) -> Iterator[list[int]]:
    """Ports that are free on every address, and that the kernel gives to no other socket meanwhile.

    A server may still listen on one, since the socket that holds it does not. Until then it refuses calls.
    """
    both = socket.has_dualstack_ipv6()
    with ExitStack() as stack:
        held = [
            stack.enter_context(socket.socket(socket.AF_INET6 if both else socket.AF_INET))
            for _ in range(count)
        ]
        for holder in held:
            holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if both:
                holder.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
            holder.bind(("", 0))
        yield [holder.getsockname()[1] for holder in held]
