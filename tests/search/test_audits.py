from rbfoundry.search import rows
from rbfoundry.search.audits import Audits


def entry(bulk):
    one = rows.blank(1)
    one["bulk"] = bulk
    return one


def test_nothing_is_checked_before_time_is_earned():
    audits = Audits(0.2)
    audits.offer(entry(9))
    assert audits.take() is None
    audits.earn(0.004)
    assert audits.take() is not None


def test_checks_use_up_their_share_and_go_to_the_longest():
    audits, checked = Audits(0.2), []
    for generation in range(2000):
        for offset in range(6):
            audits.offer(entry(10 + (generation * 7 + offset * 3) % 20))
        audits.earn(0.004)
        while (chosen := audits.take()) is not None:
            checked.append(int(chosen["bulk"][0]))
            audits.spend(0.002)
    assert 950 <= len(checked) <= 1001
    assert min(checked[200:]) >= 26
