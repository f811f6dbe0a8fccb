"""Each replica's /etc/hosts gives its own name as 127.0.1.N, as Debian's installer writes it.

127.0.0.1N stands for machine N's address on the network. The machines share one network here, so each has a
port of its own. It needs `unshare -rm`. With --control there is no such line.
"""

from operator_rig import CONTROL, RBF, Roles, main, until


def scenario(home):
    roles = Roles(home, hosts=[f"ledger{number}" for number in range(1, 6)])

    def machine(own):
        lines = (
            f"127.0.{f'1.{n}' if n == own and not CONTROL else f'0.1{n}'} ledger{n}\n" for n in range(1, 6)
        )
        (hosts := home.dir / f"hosts-{own}").write_text("".join(lines))
        inside = f'mount --bind {hosts} /etc/hosts; exec {RBF} "$@"'
        (wrapper := home.dir / f"on-{own}").write_text(
            f"#!/bin/sh\nexec unshare -rm sh -ec '{inside}' - \"$@\"\n"
        )
        wrapper.chmod(0o755)
        return str(wrapper)

    for number in range(1, 6):
        roles.exe = machine(number)
        roles.start(number)
    roles.exe = machine(0)
    until(lambda: roles.current() == 5, 15)
    return roles.current() < 5, f"`ledger status` says {roles.health()['summary'][:60]!r}"


main(scenario)
