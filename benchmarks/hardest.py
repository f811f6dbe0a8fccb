"""Wall seconds for a running cluster to meet the hardest budgets, for comparing clusters of different sizes.

A cluster remembers what it finds, and resizes it for other groups. So start it on an empty ledger. It is
asked once for each set of fault models. Every answer is proved again.
"""

import click

from benchmarks.search.records import ask
from benchmarks.search.sizes import Request

HARDEST = (
    Request(9, "byzantine:2 crash:3", None, 70),
    Request(10, "byzantine:1,crash:2", None, 60),
    Request(15, "byzantine:2,crash:1", None, 111),
    Request(13, "byzantine:3", None, 113),
    Request(16, "byzantine:4", None, 202),
)


@click.command(help=__doc__)
@click.argument("cluster", metavar="ADDRESS")
@click.option("--limit", default=90.0, help="Seconds after which a budget counts as missed.")
def main(cluster: str, limit: float) -> None:
    for request in HARDEST:
        seconds, found = ask(request, ["--first", "--time", limit, "--cluster", cluster])
        click.echo(f"{request}: {found.messages if found else 'none found'} in {seconds:.1f} s")


if __name__ == "__main__":
    main()
