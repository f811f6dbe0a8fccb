"""An earlier release's folder goes on only in its own group."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from testbed.record_controllers import RELEASES
from tests.controller.migration.upgraded import ARCHIVE, Recorded, Upgraded, assert_refused, logged

OTHER_KEYS = "0" * 32


async def test_a_folder_of_0_7_0_refuses_another_group_with_the_same_names():
    group = Upgraded("0.7.0", "level")
    group.sign(after=None, archive=group.made.digest)
    await assert_refused(
        group.node("a", archive=ARCHIVE), "ran an epoch 3 that this group file does not follow"
    )


@pytest.mark.parametrize("release", RELEASES.values())
@pytest.mark.parametrize("follows", [(), ("0" * 32,)], ids=["signed as by 0.6.0", "other keys"])
async def test_an_older_folder_refuses_another_group_before_and_after_its_migration(release, follows):
    ours = Upgraded(release)
    other = Recorded(release)
    other.sign(follows=follows, archive=bytes(32))
    await assert_refused(other.node("c"), "does not follow|another group")
    async with ours.node("c", archive=ARCHIVE):
        pass
    with pytest.raises(InputError, match="belongs to another group"):
        await other.node("c").__aenter__()


@pytest.mark.parametrize(
    ("release", "changes"),
    [
        *((release, {}) for release in ("0.1.0", "0.2.0", "0.3.0")),
        ("0.3.0", {"key_set": OTHER_KEYS, "epoch": 7}),
        ("0.4.0", {"key_set": "", "earlier": ()}),
        ("0.5.0", {"key_set": "", "earlier": ()}),
        ("0.4.0", {"key_set": OTHER_KEYS, "epoch": 3, "earlier": ()}),
    ],
)
async def test_a_folder_that_cannot_tell_its_group_goes_by_the_archive_that_was_made_from_it(
    release, changes
):
    group = Recorded(release)
    group.group = group.before = replace(group.before, **changes)
    empty, made = group.make(Path("empty"), ""), group.make(ARCHIVE, "abcd")
    group.sign(archive=empty.digest)
    await assert_refused(group.node("b", archive=Path("empty")), "archive with this folder too")
    group.group = group.before
    group.sign(archive=made.digest)
    await assert_refused(group.node("b"), "archive with this folder too")
    async with group.node("b", archive=ARCHIVE) as node:
        assert await logged(node)


@pytest.mark.parametrize(
    ("release", "changes"),
    [
        ("0.3.0", {"epoch": 1}),
        ("0.4.0", {"key_set": OTHER_KEYS, "earlier": ()}),
        ("0.5.0", {"key_set": OTHER_KEYS, "earlier": (), "epoch": 7}),
    ],
)
def test_a_folder_of_another_group_gets_into_no_archive(release, changes):
    group = Recorded(release)
    group.group = replace(group.before, **changes)
    with pytest.raises(InputError, match="does not follow"):
        group.make(ARCHIVE, "c")
