"""A spawned interpreter and what it forks end with their caller."""

import asyncio
import os
import socket

import uvloop

from rbfoundry.system.processes import Child, fork, spawn


def fork_a_greeter(control: str, greeting: str) -> None:
    def greet() -> None:
        with socket.socket(fileno=int(greeting)) as line:
            line.sendall(b"hello")
            line.recv(1)

    fork(Child("greeter", greet, keep=[int(greeting)]))
    socket.socket(fileno=int(control)).recv(1)


def test_closing_the_socket_ends_the_spawned_process_and_its_children():
    (control, far_control), (greeting, far_greeting) = socket.socketpair(), socket.socketpair()
    with far_control, far_greeting:
        keep = far_control.fileno(), far_greeting.fileno()
        process = spawn(fork_a_greeter, *map(str, keep), keep=keep)
    with control, greeting:
        assert greeting.recv(5) == b"hello"
        control.close()
        assert process.wait() == 0
        assert greeting.recv(1) == b""


def succeeds(child: Child) -> bool:
    return os.waitpid(fork(child), 0)[1] == 0


def fork_twice_after_a_loop() -> None:
    def use_many_sockets_in_a_child() -> None:
        sockets = [socket.socket() for _ in range(32)]
        keep = [sock.fileno() for sock in sockets]
        assert succeeds(Child("grandchild", lambda: [sock.getsockname() for sock in sockets], keep))

    uvloop.run(asyncio.sleep(0))
    assert succeeds(Child("child", use_many_sockets_in_a_child))


def test_a_grandchild_keeps_its_files_after_an_event_loop_has_run():
    assert spawn(fork_twice_after_a_loop).wait() == 0
