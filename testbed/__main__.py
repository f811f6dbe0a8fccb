"""`python -m testbed`: the product's commands, and `chaos`, which is not shipped."""

from rbfoundry.__main__ import main
from rbfoundry.cli.main import cli
from testbed.chaos.cli.foundry import command

if __name__ == "__main__":
    cli.add_command(command, "chaos")
    main("python -m testbed")
