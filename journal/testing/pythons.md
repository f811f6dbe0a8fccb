# The main job on each Python

The builds of conda-forge for 3.12, 3.13 and 3.14 all lack `socket.TCP_NOTSENT_LOWAT`, so under 0.7.0 no live run could finish on them. The name depends on the headers that a Python was built with, and not on its version.

After the fix, both of the README's searches were run in a new clone on 3.12.15, 3.13.16 and 3.14.8 from conda-forge. Each was `FOUND`, and the plans' live run was confirmed. The tests run on 3.11 only.
