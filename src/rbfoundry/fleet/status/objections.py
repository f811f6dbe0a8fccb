"""Asks a group's controllers, before it gets a further epoch, whether anything speaks against that."""

from collections.abc import Callable, Collection, Sequence

from rbfoundry.controller.group import Group, Keys
from rbfoundry.fleet.status.assessment import assess
from rbfoundry.fleet.status.survey import Survey, survey_all


def objections(
    groups: Sequence[Group], key: Keys, all_up: Collection[str], on_silence: Callable[[list[str]], None]
) -> dict[str, str]:
    """The groups that must wait, each with the reason.

    `all_up` names those whose next epoch needs every member up in the last. `on_silence` is given those of
    which no controller has answered.
    """
    surveys = survey_all(groups, key)
    if silent := [survey.group.name for survey in surveys if survey.is_silent]:
        on_silence(silent)
    reasons = {survey.group.name: _objection(survey, survey.group.name in all_up) for survey in surveys}
    return {name: why for name, why in reasons.items() if why}


def _objection(survey: Survey, needs_all: bool) -> str:
    if why := survey.why_stale:
        return f"{why}. Another epoch could split the group, so first restore the rollout's latest copy"
    if needs_all and not survey.is_silent:
        status = assess(survey)
        if status.epoch != status.rollout_epoch or not all(member.up for member in status.members):
            return (
                f"this step needs every controller up in epoch {status.rollout_epoch}, but "
                f"{'; '.join(status.problems)}. Wait for that, or go on regardless with --offline"
            )
    return ""
