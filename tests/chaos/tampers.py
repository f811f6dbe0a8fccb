"""Ways to make one thing wrong in a good history, each with the promise and the breach that it must show."""

from collections.abc import Callable

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.catalog.records import pack_body, unpack_body
from testbed.chaos import history as h
from testbed.chaos.judge.facts import Facts
from testbed.chaos.judge.textbook import RIGHT

Tamper = Callable[[h.History], None]
TAMPERS: list[tuple[int, str, Tamper]] = []


def shows_as(promise: int, symptom: str) -> Callable[[Tamper], None]:
    return lambda tamper: TAMPERS.append((promise, symptom, tamper))


def handed_pass(history: h.History) -> dict:
    return Facts(history).check_verdicts("verified")[0][1]


def last_answer(history: h.History) -> h.RequestCall:
    calls = [c for c in history.of(h.RequestCall) if c.got and c.got.answer and c.got.answer.protocols]
    return [call for call in calls if call.got.question.first][-1]


def first_answer(history: h.History, wanted: Callable[[api.Request], object]) -> h.RequestCall:
    """The call that first showed such a request done."""
    firsts = [request for request in Facts(history).answered.values() if request.state == "done"]
    request = max(filter(wanted, firsts), key=lambda request: request.submitted)
    return next(call for call in history.of(h.RequestCall) if call.got is request)


def change_answer(call: h.RequestCall, **fields: object) -> None:
    call.got = replace(call.got, answer=replace(call.got.answer, **fields))


def shown_earlier(history: h.History, request: api.Request, n: int, found: api.Found) -> None:
    earlier = replace(request, id="earlier", question=replace(request.question, n=n), front=(found,))
    got = replace(earlier, state="searching", answer=None, cheaper=None)
    history.events.insert(1, h.RequestCall(request.engineer, "read", "earlier", got=got))


def written(history: h.History) -> h.Stored:
    return [one for one in history.of(h.Stored) if one.record.build == "chaos-first"][50]


@shows_as(1, "the accounts are of another search")
def a_pass_with_a_state_missing(history: h.History) -> None:
    handed_pass(history)["states"] += 1


@shows_as(1, "was not refused")
def an_unbalanced_pass_taken(history: h.History) -> None:
    call = next(call for call in Facts(history).accepted if call.unsound)
    call.got = replace(call.got, refusals=())


@shows_as(2, "is lost or changed")
def a_lost_verdict(history: h.History) -> None:
    history.events.remove(written(history))


@shows_as(2, "and taken for new")
def a_lost_verdict_that_a_repeat_put_back(history: h.History) -> None:
    call = max(Facts(history).accepted, key=lambda write: len(write.verdicts))
    call.got = replace(call.got, repeated=())


@shows_as(2, "and taken for new")
def a_lost_verdict_that_a_batch_with_two_copies_put_back(history: h.History) -> None:
    call = max(Facts(history).accepted, key=lambda write: len(write.verdicts))
    call.got = replace(call.got, repeated=tuple(set(call.got.repeated)))


@shows_as(2, "and stands after one sent")
def a_lost_verdict_that_an_unanswered_repeat_put_back(history: h.History) -> None:
    written(history).position = max(one.position for one in history.of(h.Stored)) + 1


@shows_as(2, "no longer does")
def a_rewritten_verdict(history: h.History) -> None:
    one = written(history)
    one.record = replace(one.record, source=one.record.source + "\n")


@shows_as(2, "before the backup, and is not in it")
def an_empty_backup(history: h.History) -> None:
    history.of(h.Restored)[0].verdicts.clear()


@shows_as(2, "came after the backup")
def an_old_disk_that_joined_the_restored_ledger(history: h.History) -> None:
    history.of(h.Restored)[0].verdicts = list(Facts(history).marks.items())


@shows_as(2, "in another place")
def a_survivor_that_went_its_own_way(history: h.History) -> None:
    survivor = history.of(h.Restored)[-1]
    survivor.verdicts = [(position + 1, mark) for position, mark in survivor.verdicts]


@shows_as(2, "is served unproved after a restore")
def a_restored_ledger_that_trusts_its_past(history: h.History) -> None:
    history.of(h.Restored)[-1].requests.append(last_answer(history).got)


@shows_as(2, "was restored with another answer")
def a_survivor_that_closed_a_request_otherwise(history: h.History) -> None:
    survivor = history.of(h.Restored)[-1]
    survivor.requests = [replace(request, finished=0.0) for request in survivor.requests]


@shows_as(3, "the trace does not")
def traces_cut_short(history: h.History) -> None:
    for one in history.of(h.Stored):
        if (body := unpack_body(one.record.body))["trace"]:
            body["trace"]["steps"] = body["trace"]["steps"][:-1]
            one.record = replace(one.record, body=pack_body(body))


@shows_as(4, "re-checks as")
def a_wrong_protocol_handed_out(history: h.History) -> None:
    call = last_answer(history)
    wrong = replace(call.got.front[0], source="protocol alone\non broadcast: deliver\n")
    call.got = replace(call.got, front=(wrong,))


@shows_as(5, "the live run in")
def a_violated_live_run(history: h.History) -> None:
    call = last_answer(history)
    found = call.got.front[0]
    proof = replace(found.proofs[0], live=replace(found.proofs[0].live, outcome="violated", folder="x"))
    call.got = replace(call.got, front=(replace(found, proofs=(proof,)),))


@shows_as(5, "without all its drills")
def a_live_run_whose_drills_were_not_judged(history: h.History) -> None:
    for shown in Facts(history).handed_out().values():
        for run in (proof.live for _, proof in shown if proof.live):
            run.report["placements_covered"] = 0


@shows_as(5, "no run had confirmed")
def an_answer_before_its_live_run(history: h.History) -> None:
    call = first_answer(history, lambda r: r.front and r.id.startswith("planner") and not r.question.first)
    winner = call.got.front[0]
    call.got = replace(call.got, front=(replace(winner, proofs=(replace(winner.proofs[0], live=None),)),))


@shows_as(6, "not found")
def a_lost_request(history: h.History) -> None:
    call = last_answer(history)
    call.got, call.error = None, "NotFound: there is no such request"


@shows_as(6, "had ended as")
def a_request_that_opens_again(history: h.History) -> None:
    call = last_answer(history)
    call.got = replace(call.got, state="searching", answer=None)


@shows_as(6, "had ended as")
def an_effort_that_grows_after_the_end(history: h.History) -> None:
    call = last_answer(history)
    call.got = replace(call.got, effort=replace(call.got.effort, proposed=call.got.effort.proposed + 1))


@shows_as(6, "had ended as")
def another_text_under_the_same_key(history: h.History) -> None:
    call = last_answer(history)
    change_answer(
        call, protocols=tuple(replace(f, source=f.source + "\n") for f in call.got.answer.protocols)
    )


@shows_as(7, "is saved 2 times")
def a_verdict_saved_twice(history: h.History) -> None:
    history.events.append(h.Stored(10**9, written(history).record))


@shows_as(7, "were taken for new")
def repeats_in_a_batch_taken_for_new(history: h.History) -> None:
    call = next(call for call in Facts(history).accepted if call.unsound)
    call.got = replace(call.got, repeated=())


@shows_as(7, "did not know it for a repeat")
def a_key_missing_from_the_index(history: h.History) -> None:
    history.of(h.Restored)[-1].unknown.append(written(history).record.key)


@shows_as(8, "a calm run gives")
def a_check_that_skipped_states(history: h.History) -> None:
    handed_pass(history)["states"] -= 1


@shows_as(8, "stored other states")
def a_check_that_swapped_a_state(history: h.History) -> None:
    handed_pass(history)["accounts"]["ranges"][0][7] ^= 1


@shows_as(8, "s of its search")
def a_search_cut_short(history: h.History) -> None:
    call = first_answer(history, lambda r: r.question.seconds and r.answer.outcome == "none-found")
    call.got = replace(call.got, effort=replace(call.got.effort, seconds=call.got.question.seconds / 2))


@shows_as(8, "though a textbook protocol fits")
def a_false_none_found(history: h.History) -> None:
    call = first_answer(
        history, lambda r: r.id.startswith("planner") and r.question.budget == 3 * r.question.n**2
    )
    change_answer(call, outcome="none-found", protocols=(), searched=api.Effort(30, 30))


@shows_as(8, "is known to be verified")
def a_textbook_protocol_that_fails(history: h.History) -> None:
    passes = Facts(history).check_verdicts("verified")
    next(verdict for check, verdict in passes if check.question.source == RIGHT)["verdict"] = "failed"


@shows_as(9, "counted")
def a_stale_read(history: h.History) -> None:
    [call for call in history.of(h.CountCall) if call.got][-1].got -= 100


@shows_as(10, "was accepted")
def an_old_lease_accepted(history: h.History) -> None:
    for call in history.of(h.WriteCall):
        call.got = Receipt()


@shows_as(10, "came too late, and was saved")
def an_inconclusive_verdict_refused_and_yet_kept(history: h.History) -> None:
    call = next(w for w in Facts(history).accepted if [m.outcome for m in w.verdicts] == ["inconclusive"])
    call.got = Receipt(stale=True)


@shows_as(11, "is not disputed")
def a_silent_conflict(history: h.History) -> None:
    history.of(h.Ended)[0].alarms.clear()


@shows_as(11, "(live-violation)")
def a_false_alarm_on_a_key_that_a_writer_also_disputes(history: h.History) -> None:
    alarms = history.of(h.Ended)[0].alarms
    alarms.append(replace(next(one for one in alarms if one.kind == "conflict"), kind="live-violation"))


@shows_as(11, "no client caused the dispute")
def a_sound_key_shown_as_disputed(history: h.History) -> None:
    key = last_answer(history).got.front[0].key
    call = next(call for call in history.of(h.ShowCall) if call.got and call.key == key)
    call.got = replace(call.got, standing="disputed")


@shows_as(12, "never came back")
def a_cluster_that_stays_down(history: h.History) -> None:
    history.events.append(h.Stuck("it never came back"))


@shows_as(13, "and is served")
def an_outsider_served(history: h.History) -> None:
    history.of(h.BarredCall)[0].got = True


@shows_as(14, "against a bound of")
def a_false_claim_to_be_optimal(history: h.History) -> None:
    call = last_answer(history)
    change_answer(call, protocols=tuple(replace(f, optimal=not f.optimal) for f in call.got.answer.protocols))


@shows_as(14, "is impossible, and the theorems allow")
def a_false_impossibility(history: h.History) -> None:
    change_answer(last_answer(history), outcome="impossible", protocols=())


@shows_as(14, "is of another text")
def a_proof_of_another_protocol(history: h.History) -> None:
    call = last_answer(history)
    other = replace(call.got.front[0], source="protocol alone\non broadcast: deliver\n")
    call.got = replace(call.got, front=(other,))


@shows_as(14, "is called optimal")
def an_open_cell_called_optimal(history: h.History) -> None:
    call = [call for call in history.of(h.AtlasCall) if call.got][-1]
    call.got = api.Atlas(tuple(replace(cell, state="optimal") for cell in call.got.cells))


@shows_as(15, "though the ledger held")
def an_answer_worse_than_an_earlier_one(history: h.History) -> None:
    request = last_answer(history).got
    better = replace(request.front[0], messages=request.front[0].messages - 1)
    shown_earlier(history, request, request.question.n, better)


@shows_as(15, "though the ledger held")
def a_smaller_groups_protocol_left_untried(history: h.History) -> None:
    request = first_answer(
        history, lambda r: r.front and r.question.faults == ("byzantine:2",) and r.question.seconds != 0
    ).got
    better = replace(request.front[0], messages=request.front[0].messages - 6, steps=2)
    shown_earlier(history, request, request.question.n - 1, better)


@shows_as(15, "though the ledger held")
def a_protocol_for_several_models_left_untried(history: h.History) -> None:
    request = first_answer(
        history,
        lambda r: r.front and len(r.question.faults) > 1 and r.question.n > 7 and r.question.seconds != 0,
    ).got
    better = replace(request.front[0], messages=request.front[0].messages - 8, steps=1)
    shown_earlier(history, request, request.question.n - 1, better)


@shows_as(15, "the atlas lacks")
def an_atlas_that_forgets(history: h.History) -> None:
    [call for call in history.of(h.AtlasCall) if call.got][-1].got = api.Atlas(())


def last_retraction(history: h.History) -> h.RequestCall:
    return [c for c in history.of(h.RequestCall) if c.got and c.got.answer and c.got.answer.retracted][-1]


@shows_as(16, "was disputed at")
def an_answer_from_before_its_dispute(history: h.History) -> None:
    call = last_retraction(history)
    call.got = Facts(history).answered[call.id]


@shows_as(16, "needlessly")
def a_sound_protocol_retracted(history: h.History) -> None:
    call = last_answer(history)
    change_answer(call, protocols=(), retracted=tuple(found.key for found in call.got.answer.protocols))


@shows_as(16, "more than it calls retracted")
def a_retraction_that_brings_another_protocol(history: h.History) -> None:
    change_answer(last_retraction(history), protocols=last_answer(history).got.answer.protocols)


@shows_as(16, "no alarm says")
def a_retraction_that_nobody_is_told_of(history: h.History) -> None:
    (end,) = history.of(h.Ended)
    end.alarms = [replace(alarm, requests=()) for alarm in end.alarms]


@shows_as(16, "on a withdrawn build's word")
def an_answer_that_outlives_its_build(history: h.History) -> None:
    history.of(h.Withdrawn)[0].requests.append(last_answer(history).got)


@shows_as(16, "the withdrawal does not list")
def a_withdrawal_that_tells_nobody(history: h.History) -> None:
    (withdrawn,) = history.of(h.Withdrawn)
    withdrawn.withdrawal = replace(withdrawn.withdrawal, requests=())


@shows_as(6, "had ended as")
def a_protocol_that_leaves_unnamed(history: h.History) -> None:
    change_answer(last_retraction(history), retracted=())


def planned(history: h.History) -> h.PlansCall:
    """The first call that showed the networker's first request done, which has no limits."""
    done = (call for call in history.of(h.PlansCall) if call.got and call.got.state == "done")
    return next(call for call in done if call.got.engineer == "networker")


def change_plan(history: h.History, **fields: object) -> None:
    call = planned(history)
    call.got = replace(call.got, plans=(replace(call.got.plans[0], **fields), *call.got.plans[1:]))


def change_run(history: h.History, **fields: object) -> None:
    proof = planned(history).got.plans[0].proof
    change_plan(history, proof=replace(proof, live=replace(proof.live, **fields) if fields else None))


@shows_as(17, "re-checks as ('failed'")
def a_wrong_plan(history: h.History) -> None:
    change_plan(history, source="protocol alone\non broadcast: deliver\n")


@shows_as(17, "re-checks as ('verified'")
def a_plan_with_a_wrong_delay(history: h.History) -> None:
    change_plan(history, delay=1)


@shows_as(6, "had ended as")
def a_plan_that_changes(history: h.History) -> None:
    change_plan(history, price=10**6)


@shows_as(17, "not the origins that it asked for")
def an_origin_left_out(history: h.History) -> None:
    call = planned(history)
    call.got = replace(call.got, plans=call.got.plans[1:])


@shows_as(17, "though the ledger held")
def a_dearer_plan(history: h.History) -> None:
    history.events.append(h.PlansCall("networker", "read", "earlier", got=planned(history).got))
    change_plan(history, price=10**6)


@shows_as(17, "though the ledger held")
def a_plan_dearer_than_one_that_was_shown_beside_a_disputed_one(history: h.History) -> None:
    earlier = planned(history).got
    disputed = replace(earlier.plans[-1], key=min(Facts(history).contradicted))
    earlier = replace(earlier, plans=(*earlier.plans, disputed))
    history.events.append(h.PlansCall("networker", "read", "earlier", got=earlier))
    last = planned(history)
    history.events = [
        one for one in history.events if not isinstance(one, h.PlansCall) or one is last or one.got is earlier
    ]
    change_plan(history, price=10**6)


@shows_as(17, "that no run had confirmed")
def plans_that_were_not_run(history: h.History) -> None:
    change_run(history)


@shows_as(17, "counted other origins")
def a_run_that_skips_an_origin(history: h.History) -> None:
    planned(history).got.plans[0].proof.live.report["prices"].popitem()


@shows_as(17, "without all its drills")
def a_run_with_half_its_drills(history: h.History) -> None:
    planned(history).got.plans[0].proof.live.report["drills"] = 4461


@shows_as(17, "though no liar had a plan")
def a_fork_that_nobody_made(history: h.History) -> None:
    report = planned(history).got.plans[0].proof.live.report
    for part in report, *report["storms"]:
        part.update(faults=["fork"], liars=[])


@shows_as(8, "it found none in only")
def a_search_whose_time_passed_in_a_backlog(history: h.History) -> None:
    call = first_answer(history, lambda r: r.answer.outcome == "none-found" and r.question.seconds)
    call.got = replace(call.got, effort=replace(call.got.effort, cpu_seconds=0.01))


@shows_as(17, "had its own run")
def a_repeated_run(history: h.History) -> None:
    change_run(history, folder="another")


@shows_as(17, "plans on a withdrawn build's word")
def plans_that_outlive_their_build(history: h.History) -> None:
    history.of(h.Withdrawn)[0].requests.append(planned(history).got)


@shows_as(14, "it shows a signed text, and did not ask for one")
def a_signed_protocol_for_a_request_that_did_not_ask(history: h.History) -> None:
    call = first_answer(history, lambda r: r.relies_on)
    call.got = replace(call.got, question=replace(call.got.question, signed=False))


@shows_as(14, "what it says that it relies on does not go with its texts")
def a_signed_answer_that_does_not_say_so(history: h.History) -> None:
    call = first_answer(history, lambda r: r.relies_on)
    call.got = replace(call.got, relies_on="")


@shows_as(18, "was answered with results for 0")
def offers_that_were_lost(history: h.History) -> None:
    call = first_answer(history, lambda r: r.offers)
    call.got = replace(call.got, offers=())


@shows_as(18, "came back undecided")
def offers_that_a_fault_left_undecided(history: h.History) -> None:
    call = first_answer(history, lambda r: r.offers)
    call.got = replace(call.got, offers=tuple(replace(one, outcome="undecided") for one in call.got.offers))


@shows_as(18, "its winner is not the")
def a_winner_that_is_not_the_preferred_one(history: h.History) -> None:
    call = first_answer(history, lambda r: r.front and r.question.prefer)
    better = replace(call.got.front[0], key="better", messages=1, steps=1, source="")
    change_answer(call, protocols=(*call.got.answer.protocols, better))
