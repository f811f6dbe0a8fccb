"""Each case in which the judge demands less than the plain promise. A sweep counts the seeds that use it.

docs/internals/controller-limits.md argues for the limits, and controller-choices.md and docs/known-issues.md
list the rest.
The judge of `missed` and the test of an alarm's delay have a few more, which are not counted.
"""

from enum import Enum


class Excuse(Enum):
    # Known issues.
    IMAGE_VOTES_TWICE = "a liar's slot splits, in which an image or a second copy has voted twice"
    REPLAYED_BESIDE_A_COPY = "a new broadcast is `replayed`, since its origin or its reader runs twice"

    # The operator's word, and faults beyond the model.
    BEYOND_THE_MODEL = "an epoch has had more faults than its model allows"
    FORCED = "an epoch was closed by force before a broadcast was confirmed"
    WRITTEN_OFF = "the origin's key was written off while it ran"
    ATTESTED = "the operator has ended a start's wait, and too few holders were in reach"
    FIRST_START = "with `--first-start`, half of a group has sent beside a second copy of its key"
    STOLEN = "a key of the origin's name lies, and can sign whatever it likes"

    # What no runtime can avoid.
    ALARM_OVERTAKES = "an alarm and another folder's broadcast are reversed, with too few holders in reach"
    UNCONFIRMED_IS_OVERTAKEN = (
        "another folder's broadcast comes first, which was sent before the confirmation"
    )
    DRAINED_BY_ANOTHER_FOLDER = (
        "an unconfirmed broadcast is given up, since another folder has drained for it"
    )
    LONE_DELIVERY_OF_A_FAULT = "only lost folders have delivered a broadcast of an earlier epoch"
    REMOVED_DELIVERS_ALONE = "without `uniform`, only a removed member delivers, after its closing"
    OUTRUN = "a broadcast is unconfirmed, since a share has followed it"
    LONE_ALARM_IS_REPLAYED = (
        "an alarm is `replayed`, as nobody in its emptied origin's quorum had met the reader"
    )
    LIAR_REPEATS = "a liar's broadcast is a delivery twice, with too few holders in reach"

    # Waits and refusals that cost only time.
    COMMAND_MAKES_WAY = "a command that waits after a start is refused, so that an alarm can pass"
    OVERTAKEN_WHILE_WAITING = "a broadcast is refused, since the other lane has passed it in an ended stream"
    WAITS_TO_SEND = "all but alarms wait for a strong set"
    WAITS_TO_RANK = "a confirmation waits for a strong set"
    WAITS_FOR_NEW_STARTS = "a confirmation waits for holders that no strong set has answered"
    WAITS_FOR_AN_EARLIER_EPOCH = "a confirmation waits for the members of an earlier epoch"
    STAYS_RECOVERING = "a member whose folder was lost names an absent peer that it waits for"
    HALF_DOWN_SITE = "no plan is proven for the last members of a site that is down"
