"""A spawned interpreter and what it forks end with their caller."""

import socket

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
