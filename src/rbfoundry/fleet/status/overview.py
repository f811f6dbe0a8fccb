"""The status of a whole rollout, as a value and as a page."""

import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.explain.pages import environment, stylesheet
from rbfoundry.explain.words import counted
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.status.assessment import GroupStatus, assess, by_urgency
from rbfoundry.fleet.status.credential import read_credential
from rbfoundry.fleet.status.survey import DEFAULT_SECONDS, survey_all


class FleetStatus(msgspec.Struct, frozen=True):
    time: float  # when the asking began
    ok: bool
    controllers: int
    up: int
    groups: list[GroupStatus]  # the most urgent first

    @property
    def headline(self) -> str:
        needy = sum(group.verdict != "ok" for group in self.groups)
        if not needy:
            return "Every group is up, and runs the rollout's latest epoch."
        return f"{needy:,} of {counted(len(self.groups), 'group')} need{'s' * (needy == 1)} attention."

    @property
    def verdicts(self) -> Counter[str]:
        return Counter(group.verdict for group in self.groups)


def fleet_status(
    rollout: Path | str,
    seconds: float = DEFAULT_SECONDS,
    on_progress: Callable[[str], None] = lambda status: None,
    key_file: Path | None = None,
    names: Sequence[str] = (),
) -> FleetStatus:
    """`rollout` is its folder, or a copy of its status key. Each controller gets `seconds` to answer.

    `key_file` is the signing key that has locked the status key, if it is not in the folder. With `names`,
    it asks only those groups.
    """
    (key, groups, old_options), began = read_credential(Path(rollout), key_file), time.time()
    if unknown := [name for name in names if file_name(name) not in groups]:
        raise InputError(f"the rollout has no group {unknown[0][:80]!r}")
    groups = {name: groups[name] for name in map(file_name, names)} or groups
    asked = [group for group in groups.values() if not isinstance(group, str)]
    surveys = survey_all(
        asked, key, seconds, lambda done: on_progress(f"asked {done:,} of {counted(len(asked), 'group')}")
    )
    unasked = (
        GroupStatus(name=name, verdict="not asked", problems=[why])
        for name, why in groups.items()
        if isinstance(why, str)
    )
    assessed = (assess(survey, old_options.get(survey.group.name)) for survey in surveys)
    statuses = by_urgency([*assessed, *unasked])
    members = [member for status in statuses for member in status.members]
    is_ok = all(status.verdict == "ok" for status in statuses)
    return FleetStatus(began, is_ok, len(members), sum(member.up for member in members), statuses)


def as_page(status: FleetStatus) -> str:
    template = environment("rbfoundry.fleet").get_template("status.html")
    return template.render(status=status, stylesheet=stylesheet())
