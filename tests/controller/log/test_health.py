"""What health concludes from the facts that the rules give it."""

from rbfoundry.controller.certificates.margin import OUTSIDE
from rbfoundry.controller.config import Timing
from rbfoundry.controller.streams.health import LACKING, MISSED, Facts, Standing, Wait, Watch
from testbed.certificates import Operator, unproven
from testbed.known import source
from tests.controller.log.bench import Bench

OVERDUE_SECONDS = Timing().overdue


class Group(Bench):
    """Four members of which one may lie, as `a` sees them."""

    def __init__(self):
        operator, faults = Operator(), ["byzantine:1"]
        operator.certify("abcd", faults, unproven(source("bracha"), 4, faults))
        self.certificate, self.alarms = operator.chain.latest, []
        number = self.certificate.number
        self.members = {name: Standing(can_vote=True, epoch=number, counts={"s": 0}) for name in "abcd"}
        super().__init__()

    def start(self, store, first_start=False):
        super().start(store, first_start)
        self.watch = Watch(self.log, self.surroundings, Timing(), self.alarms.append)

    def health(self, after=0.0, **facts):
        self.now += after
        peers = {entry.key: self.members[entry.name] for entry in self.certificate.members[1:]}
        given = {"own": self.members["a"], "peers": peers, "is_honest": lambda mask: mask.bit_count() > 1}
        return self.watch.health(
            Facts(member="a", certificate=self.certificate, bundle=b"", **given, **facts)
        )


def test_a_member_that_cannot_vote_is_a_fault_and_names_the_peer_that_it_waits_for():
    group = Group()
    assert group.health().faults_left == 1
    group.members["a"].can_vote = False
    health = group.health(waits={Wait.VOTING: ["d"]})
    assert (health.faults_left, health.members["a"]) == (0, "recovering")
    assert (health.warnings, group.alarms) == ([Wait.VOTING.value + "d"], [])
    group.members["b"].can_vote = False
    assert group.health(OVERDUE_SECONDS, waits={Wait.VOTING: ["d"]}).warnings[0] == OUTSIDE
    assert group.alarms == [Wait.VOTING.value + "d"]


def test_a_wait_is_a_warning_once_it_lasts_or_no_answer_can_come():
    group, waits = Group(), {Wait.RANKING: ["c", "d"]}
    assert group.health(waits=waits).warnings == []
    assert group.health(OVERDUE_SECONDS, waits=waits).warnings == [Wait.RANKING.value + "c, d"]
    group.members["d"].is_connected = False
    assert group.health(waits={Wait.RANKING: ["d"]}).warnings == [Wait.RANKING.value + "d"]


def test_a_member_recovers_until_it_has_what_was_known_when_it_came_back():
    group = Group()
    group.members["a"].counts = {"s": 5}
    assert group.health().members["b"] == "recovering"
    group.members["a"].counts, group.members["b"].counts = {"s": 9}, {"s": 5}
    assert group.health(OVERDUE_SECONDS / 2).members["b"] == "up"
    assert group.health(OVERDUE_SECONDS).members["b"] == "behind"


def test_no_member_recovers_for_ever_towards_a_count_that_has_since_fallen():
    group = Group()
    group.members["a"].counts = {"s": 5}
    assert group.health().members["b"] == "recovering"
    group.members["a"].counts = {"s": 0}
    assert set(group.health(OVERDUE_SECONDS).members.values()) == {"up"}


def test_only_an_honest_set_shows_that_this_member_lacks_something():
    group = Group()
    group.health()
    group.members["d"].counts = {"s": 99}
    assert [group.health(OVERDUE_SECONDS).faults_left for _ in range(2)] == [1, 1]
    group.members["c"].counts = {"s": 1}
    *_, health = (group.health(OVERDUE_SECONDS) for _ in range(2))
    assert health.members["a"] == "behind"
    assert LACKING in health.warnings


def test_a_broken_link_between_two_peers_is_a_fault():
    group = Group()
    group.members["b"].unreachable = 0b0100
    assert group.health().faults_left == 0


def test_no_restart_clears_the_warning_of_a_loss_before_it_has_been_shown_for_an_hour():
    group = Group()
    group.log.add_missed("b", 3)
    group.sync()
    group.now += 86_400
    group.restart()
    assert group.health(3599).warnings == [MISSED]
    assert group.health(1).warnings == []
    group.sync()
    group.restart()
    assert group.health().warnings == []


def test_what_only_its_origin_has_makes_the_origin_behind_unless_just_one_member_lacks_it():
    group, origins = Group(), {"s": "a"}
    group.health()
    group.members["a"].counts = {"s": 1}
    *_, health = (group.health(OVERDUE_SECONDS, origins=origins) for _ in range(2))
    assert (list(health.members.values()), health.faults_left) == (["behind", "up", "up", "up"], 0)
    group.members["c"].is_connected = group.members["d"].is_connected = False
    *_, health = (group.health(OVERDUE_SECONDS, origins=origins) for _ in range(2))
    assert (health.members["a"], health.members["b"]) == ("up", "behind")
