"""Which certificates an operator should not sign. Members trust it, and do not check these."""

from rbfoundry.controller.certificate import Certificate
from rbfoundry.core.errors import InputError
from rbfoundry.language.theorems import impossible_together


class UnsafeChange(InputError):
    """The same change may be safe in several steps."""


def check_servable(certificate: Certificate) -> None:
    """Refuse a group that no protocol can serve.

    Members rely on one more fact: a quorum, less any members that may fail, cannot be all liars. For
    thresholds that is just what theorems A and B demand.
    """
    if reason := impossible_together(certificate.models):
        raise InputError(f"no protocol can serve this group: {reason}")


def check_change(before: Certificate, after: Certificate) -> None:
    """Refuse a change that could lose a confirmed broadcast. A member with a new key counts as leaving."""
    leaving = sorted(member.name for member in before.members if member.key not in after.index)
    who = ", ".join(name + " (with its old key)" * (name in after.names) for name in leaving)
    if len(leaving) == before.n:
        raise UnsafeChange(
            f"{who} would leave at once, and no member would stay to hand over the history. "
            "Add the new members in one epoch, and remove the old ones in later ones"
        )
    # The n - f members that have a confirmed broadcast must include one that stays and does not fail.
    f, next_f = (max(model.f for model in each.models) for each in (before, after))
    most = max(1, f, before.n - f - max(f, next_f) - 1)
    if len(leaving) > most:
        raise UnsafeChange(
            f"{who} would leave at once, and could take a confirmed broadcast with them. "
            f"Remove at most {most} in this epoch, and the rest in later ones"
        )
    # A new member believes a closed epoch only from more members than can lie. A pair runs as crash:1.
    staying, liars = before.n - len(leaving), max(model.liars for model in after.models) * (after.n > 2)
    if after.closed_before and liars and staying < after.n and staying - next_f <= liars:
        raise UnsafeChange(
            f"only {staying} members would stay, and new ones need {next_f + liars + 1} to believe the "
            "closed epochs. First add the new members under the present model, and make the rest of the "
            "change when they are up"
        )
