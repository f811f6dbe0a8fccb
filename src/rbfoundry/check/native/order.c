/* Which open question to ask next. Every run answers every question, so any choice is sound, provided that
   some question is asked while one is open. The choice decides only how many states there are. */

static bool decide_send_of(const Outlook *look, Sink *sink, const Rule *rule, Nodes senders) {
    return decide_each(look, sink, rule, senders, look->space->rule[rule->effect].fate, PROMISED);
}

/* Before the stage ORDER, this asks every open question about a send. */
static bool decide_upstream_send(const Outlook *look, Sink *sink) {
    const Space *space = look->space;
    bool decided = false;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++) {
        decided |= decide_send_of(look, sink, rule, undecided_senders(look, rule));
        if (decided && space->stage >= ORDER) break;
    }
    return decided;
}

static bool decide_downstream_send(const Outlook *look, Sink *sink, uint32_t types) {
    for (int index = look->space->rules - 1; index >= 0; index--) {
        const Rule *rule = &look->space->rule[index];
        if (rule->writes & types && decide_send_of(look, sink, rule, undecided_senders(look, rule)))
            return true;
    }
    return false;
}

/* A test, and the nodes at which it still matters whether it holds. */
typedef struct {
    const Test *test;
    Nodes nodes;
} Listener;

static int list_listeners(const Outlook *look, Listener *listeners) {
    int count = 0;
    for (int index = 0; index < look->space->rules; index++) {
        const Rule *rule = &look->space->rule[index];
        Nodes open = look->most.fired[rule->effect] & ~look->least.fired[rule->effect];
        Nodes nodes = rule->at & (open | look->bound[index] | look->choices->fate[PROMISED][rule->effect]);
        for (int test = 0; nodes && test < rule->tests; test++)
            listeners[count++] = (Listener){&rule->test[test], nodes};
    }
    return count;
}

/* The send that the most tests wait for. It counts for more in a test that needs few. */
static bool decide_influential_send(const Outlook *look, Sink *sink) {
    const Space *space = look->space;
    Listener listeners[MAX_RULES * MAX_TESTS];
    int count = list_listeners(look, listeners);
    Nodes scored[MAX_RULES];
    memset(scored, 0, (size_t)space->rules * sizeof(Nodes));
    const Rule *best = NULL;
    Nodes best_sender = 0;
    int best_score = -1;
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        EACH (sender, undecided_senders(look, rule) & ~scored[rule->effect]) {
            scored[rule->effect] |= only(sender);
            int score = 0;
            for (const Listener *one = listeners; one < listeners + count; one++)
                if (one->test->type == rule->type && has(one->test->senders, sender))
                    score += size_of(one->nodes & rule->targets[sender]) * one->test->share;
            if (score <= best_score) continue;
            best = rule;
            best_sender = only(sender);
            best_score = score;
        }
    return best && decide_send_of(look, sink, best, best_sender);
}

static bool liars_alone_trigger(const Outlook *look, const Rule *rule) {
    for (const Test *test = rule->test; test < rule->test + rule->tests; test++)
        if (size_of(test->senders & look->choices->faulty.liars) < test->count) return false;
    return rule->tests > 0;
}

/* Asks about the last type whose locks are contested, unless liars need no help to contest them. */
static bool decide_downstream_rivalry(const Outlook *look, Sink *sink) {
    const Space *space = look->space;
    uint32_t pointless = look->choices->rivalry[UNRIVALLED] | look->choices->rivalry[RIVALLED];
    for (const Rule *rule = space->rule; rule < space->rule + space->rules; rule++)
        if (rule->at & excusable(look, rule) && liars_alone_trigger(look, rule)) pointless |= rule->writes;
    for (int index = space->rules - 1; index >= 0; index--) {
        const Rule *rule = &space->rule[index];
        if (rule->writes & pointless || !(excusable(look, rule) & undecided_senders(look, rule))) continue;
        decide_rivalry(look, sink, rule->type);
        return true;
    }
    return false;
}

static int branch_of(const Choices *choices) {
    if (choices->consistency) return TWO_VALUES;
    return choices->faulty.liars & ORIGIN ? LYING_ORIGIN : HONEST_ORIGIN;
}

/* Emits the answers to one question. Returns false if none is open. */
static bool decide(const Outlook *look, Sink *sink) {
    int order = look->space->order[branch_of(look->choices)];
    if (order & RIVALRY_FIRST) {
        if (decide_downstream_rivalry(look, sink)) return true;
        if (decide_downstream_send(look, sink, look->choices->rivalry[UNRIVALLED])) return true;
    }
    if (order & HELP_FIRST && decide_help(look, sink)) return true;
    if (order & INFLUENCE_FIRST && decide_influential_send(look, sink)) return true;
    if (order & DOWNSTREAM_FIRST && decide_downstream_send(look, sink, ~0u)) return true;
    return decide_upstream_send(look, sink) || decide_lock(look, sink) || decide_victim(look, sink) ||
           decide_help(look, sink);
}

void space_set_order(Space *space, int branch, int order) {
    INVARIANT(space->stage == FULL && branch >= 0 && branch < BRANCHES);
    space->order[branch] = order;
}
