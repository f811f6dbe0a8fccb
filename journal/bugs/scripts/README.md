# Ports of the scripts that show old bugs

Testers of earlier releases wrote several hundred scripts, each of which shows one bug on real processes. They are kept outside this repository. `ports.patch` adapts them to 0.11.0, and [this entry](../../testing/ported-scripts.md) explains each port.

Apply the patch to a copy of their folder, and run them from the root of a built checkout:

```sh
cp -a ORIGINAL/bugs /tmp/bugs
patch -p1 -d /tmp/bugs < journal/bugs/scripts/ports.patch
mkdir /tmp/bug-logs
/tmp/bugs/run -j 5 --logs /tmp/bug-logs
/tmp/bugs/run -j 5 --logs /tmp/bug-logs --control
```

- Words after the options pick the scripts whose paths contain them. `--control` leaves each trigger out, so every script must then pass.
- Each script ends as `behaves`, `SHOWS` or `NOT RUN`. A Python error also counts as `SHOWS`, so read the log before you believe it.
- `pause_loses_redone_proof` alone takes over ten.
- The scripts need `unshare`, `ip`, a C compiler and libfaketime. The runner installs releases 0.3.0, 0.5.0 and 0.6.0 from the checkout's history into the temporary folder. The control of `newest_python` needs the package index.
