"""`rbfoundry fleet apply`: write the epochs of a saved proposal."""

import sys
from contextlib import ExitStack
from pathlib import Path

import click

from rbfoundry.cli.connect import cluster_options, consulted
from rbfoundry.cli.fleet import inventories, rollouts
from rbfoundry.cli.options import FILE, file_option, folder_option, json_option
from rbfoundry.cli.terminal import print_json, status_line
from rbfoundry.explain.words import counted, tally
from rbfoundry.fleet.inventory.questions import mapping_path
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.proposal import Refused, decide_again, load_proposal, results_for


@click.command()
@click.argument("file", metavar="PROPOSAL", type=FILE)
@click.option("--id", "approved", metavar="ID", help="Refuse any proposal but the one with this id.")
@rollouts.signing_options
@file_option("--inventory", help="Where the inventory is, if it or the proposal has been moved.")
@file_option("--mapping", help="The same for the inventory's mapping file.")
@folder_option("--rollout", "folder", help="The same for the rollout's folder.")
@cluster_options
@json_option
def command(
    file: Path,
    approved: str | None,
    key_file: Path | None,
    note: str,
    offline: bool,
    inventory: Path | None,
    mapping: Path | None,
    folder: Path | None,
    cluster: str | None,
    data: Path | None,
    as_json: bool,
) -> None:
    """Write the epochs of a saved proposal, or refuse if anything has moved.

    PROPOSAL is what `fleet FILE --rollout DIR --dry-run --save PROPOSAL` wrote. Name the same ledger as
    then. If an apply is interrupted, run it again. Exits with 10 if it refuses, and then writes nothing, and
    with 20 if the proposal has groups that are blocked.
    """
    try:
        with ExitStack() as stack:
            proposal = load_proposal(file)
            if approved not in (None, proposal.id):
                raise Refused(f"{file} is proposal {proposal.id}, and --id asks for {approved}")
            places, steps = proposal.places, proposal.steps
            inventory, folder = inventory or Path(places.inventory), folder or Path(places.rollout)
            mapping = mapping or (Path(places.mapping) if places.mapping else mapping_path(inventory))
            key_file = key_file or (Path(places.key) if places.key else None)
            read = inventories.read(inventory, mapping, proposal.reading, may_ask=False)
            groups = inventories.for_signing(read, mapping, epochs.groups_in(folder)).groups
            results = results_for(proposal, groups)
            if proposal.key and not (path := epochs.key_path(folder, key_file)).exists():
                raise Refused(f"there is no {path}: name the key with --key, or the folder with --rollout")
            signer = stack.enter_context(epochs.opened(folder, key_file))
            if proposal.key not in (None, signer.public):
                raise Refused(f"the key {proposal.key} was to sign it, and this is {signer.public}")
            client = stack.enter_context(consulted(cluster, data, small=True))
            with status_line() as show:
                rollout = rollouts.make_rollout(client, folder, signer, offline, show)
                decision = decide_again(proposal, results, rollout)
                with rollouts.writing("Run the same command again to finish"):
                    rollouts.write_rollout(rollout, decision, inventory, note, proposal)
            written, wanted = len(decision.epochs), sum(bool(step.bundle) for step in steps)
            devices = rollouts.device_steps(steps, folder)
            if as_json:
                said = {"devices": devices, "outcome": "applied", "proposal": proposal.id, "written": written}
                print_json(said | {"rollout": rollouts.steps_to_json(steps, folder)})
            else:
                earlier = f" An earlier apply had written {wanted - written:,}." * (wanted > written)
                blocked = rollouts.blocked_in(steps)
                click.secho(f"APPLIED: wrote {counted(written, 'epoch')}.{earlier}{blocked}", bold=True)
                click.echo(f"Rollout: {tally(step.state for step in steps)}.")
                if any(step.state in ("new", "changed") for step in steps):
                    click.echo("Copy out the folder of each group that is new or changed.")
                    rollouts.print_how_to_copy(signer)
                click.echo()
                rollouts.print_steps(steps, folder)
                rollouts.print_device_steps(devices)
            rollout.mark_reported()
    except Refused as refusal:
        rollouts.refuse("no epoch was written. Put this right, or make a new proposal.", refusal, as_json)
    sys.exit(rollouts.INCOMPLETE if any(step.state == "blocked" for step in steps) else 0)
