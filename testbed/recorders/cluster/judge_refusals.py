"""A withdrawal voids the bounds and refusals that its build worked out for requests on networks."""

import re


def is_unbounded(request):
    return any("This answer rules nothing out" in warning for warning in request["warnings"])


def is_void(request):
    """Whether it was `impossible`, and no longer says so."""
    return bool(re.search("lower bounds has been withdrawn", (request["answer"] or {}).get("reason") or ""))


def without_void_refusals(test, calls, views):
    """Tests each (call, request) that has lost its bounds, and returns the views for the other tests."""
    puts = [
        call for call in calls if call["method"] == "PUT" and call["path"].startswith("withdrawals/check-")
    ]
    firsts = {call["path"]: call["reply"] for call in reversed(puts) if call["status"] == 200}
    outcomes = {
        request["answer"]["outcome"] for _, request in views if request["answer"] and not is_void(request)
    }
    for call, request in views:
        name = request["id"]
        if is_unbounded(request) or is_void(request):
            test("J21 only a withdrawal voids a bound", any(put["sent"] < call["t"] for put in puts), name)
            claims = *request["lower_bounds"].values(), *(plan["optimal"] for plan in request["plans"])
            test("J21 a void bound claims nothing", is_unbounded(request) and not any(claims), name)
        if is_void(request):
            test("J3 only a refusal becomes void", outcomes <= {"impossible"}, name)
            is_listed = any(name in reply["requests"] for reply in firsts.values())
            test("J13 J21 a void refusal was given before the withdrawal, which lists it", is_listed, name)
        elif request["answer"] and request["answer"]["outcome"] == "impossible":
            listing = (put for put in puts if put["status"] == 200 and name in put["reply"]["requests"])
            test("J21 a listed refusal is void", all(put["t"] > call["sent"] for put in listing), name)
    return [view for view in views if not is_void(view[1])]
