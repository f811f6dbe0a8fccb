/* Puts batches of candidates through the trials that screens.py lists, and reports how each one failed.
 *
 * A screen is untrusted. It may pass a wrong candidate, which the checker then fails.
 */
#include <stdint.h>
#include <string.h>

#include "screen.h"

#include "express.h"
#include "spread.h"

#include "probe.h"

enum { RING_ROUNDS = 3 };
/* The most placements in one round. Totality gets few: each costs several probes, and a flaw shows early. */
enum { PLACEMENTS = 200, PROBED_PLACEMENTS = 12, PLACEMENTS_AN_EFFORT = 5 };

typedef struct {
    Nodes liars, crashers;
} Placement;

/* One candidate on trial. */
typedef struct {
    Screen *screen;
    const Trial *trial;
    Report *report;
    int round, tried, listed, limit; /* the last three count placements */
    Placement placements[PLACEMENTS + 1];
    Candidate candidate;
    Attack attack;
    Spread spread;
    Nodes suspects; /* the nodes whose faults can matter */
    Nodes locked[TYPES];
} Hearing;

static int role_of(const Candidate *candidate, Nodes nodes) {
    int role = ROLES - 1;
    while (role > 0 && !(candidate->roles[role] & nodes))
        role--;
    return role;
}

/* Records how near each rule came to firing at the correct nodes that never took its action. */
static int report_starved(Hearing *hearing, Nodes correct, Links open) {
    const Candidate *candidate = &hearing->candidate;
    const Spread *spread = &hearing->spread;
    for (int index = 0; index < candidate->rule_count; index++) {
        const Rule *rule = &candidate->rules[index];
        int fate = FIRED, least = 0;
        Nodes nearest = correct & ~spread->acted[0];
        EACH (node, rule->at & correct & ~spread->acted[rule->type]) {
            int gap = 0, needed = 0;
            for (const Test *test = rule->tests; test < rule->tests + rule->test_count; test++) {
                gap += clamp(missing(spread, test, open, node), 0, NODES);
                needed += test->count;
            }
            int here = hearing->locked[rule->type] & only(node) ? LOCKED
                       : gap == needed                          ? UNHEARD
                       : gap > 1                                ? FAR_SHORT
                                                                : ONE_SHORT;
            if (fate == FIRED || here < fate) fate = here;
            if (here != LOCKED && (!least || gap < least)) least = gap, nearest = only(node);
        }
        hearing->report->gaps[rule->slot] = -least;
        hearing->report->starved[rule->slot] = role_of(candidate, nearest);
        hearing->report->fates[rule->slot] = fate + (spread->helped >> index & 1) * HELPED;
    }
    for (int role = 0; role < ROLES; role++) {
        Nodes pool = candidate->roles[role] & correct, waiting = pool & ~spread->acted[0];
        EACH (node, highest(waiting ? waiting : pool))
            for (int type = 1; type < TYPES; type++)
                hearing->report->heard[role][type] = size_of(spread->inbox[type][node] & correct);
    }
    hearing->report->victim = role_of(candidate, correct & ~spread->acted[0]);
    hearing->report->witness = role_of(candidate, spread->acted[0]);
    return 1;
}

/* Records the rules that fired for a forged value; those that liars could set off alone count as helped. */
static int report_forged(Hearing *hearing, Nodes liars) {
    const Candidate *candidate = &hearing->candidate;
    for (int index = 0; index < candidate->rule_count; index++) {
        const Rule *rule = &candidate->rules[index];
        int alone = rule->test_count && size_of(rule->tests[0].senders & liars) >= rule->tests[0].count;
        int8_t *gap = &hearing->report->gaps[rule->slot];
        EACH (node, rule->test_count ? hearing->spread.fired[index] : 0)
            *gap = clamp(1 - missing(&hearing->spread, rule->tests, NULL, node), *gap, NODES);
        hearing->report->fates[rule->slot] = hearing->spread.fired[index] ? FIRED + alone * HELPED : UNHEARD;
    }
    hearing->report->victim = role_of(candidate, hearing->spread.acted[0]);
    hearing->report->witness = role_of(candidate, liars);
    return 1;
}

/* Tries the trial's property against the faults now placed. Returns 1 on a violation. */
static int try_placement(Hearing *hearing) {
    const Candidate *candidate = &hearing->candidate;
    Screen *screen = hearing->screen;
    Attack *attack = &hearing->attack;
    Spread *spread = &hearing->spread;
    Nodes correct = correct_in(candidate, attack), judged = judged_in(candidate, attack);
    if (hearing->trial->kind == TOTALITY) {
        for (int role = 0; role < 2 * ROLES; role++) {
            Nodes pool = candidate->roles[role / 2] & judged & (role % 2 ? correct : ~correct);
            if (!pool) continue;
            uint32_t choice = draw(&screen->random);
            int rank = candidate->ringed || choice & 1 ? choice / 2 % candidate->n : 0;
            Nodes witness = first_from(pool, rank, 1);
            if (!probe(candidate, attack, witness, &screen->random, spread, hearing->locked)) continue;
            if (hearing->round >= RING_ROUNDS) screen_learn(screen, attack); /* it was hard to find */
            return report_starved(hearing, correct, attack->open);
        }
        return 0;
    }
    forge(candidate, spread, attack->liars, NULL, hearing->locked);
    if (spread->acted[0] & judged) return report_forged(hearing, attack->liars);
    if (hearing->trial->kind == INTEGRITY) return 0;
    spread_plainly(candidate, spread, correct, hearing->locked, candidate->deadline);
    if (correct & ~spread->acted[0]) return report_starved(hearing, correct, NULL);
    if (spread->last_delivery > hearing->report->steps) hearing->report->steps = spread->last_delivery;
    return 0;
}

/* Up to `count` of `seats`. In a ring they sit side by side, and move after the first round. */
static Nodes seat(Hearing *hearing, Nodes seats, int count) {
    int moves = hearing->candidate.ringed && hearing->round;
    return first_from(seats, moves ? draw(&hearing->screen->random) % hearing->candidate.n : 0, count);
}

/* Lists the ways to share the faults over the roles from `role` on, until there is one more than the limit.
 */
static void list_placements(Hearing *hearing, Placement so_far, int role, int liars, int crashes) {
    if (!liars && !crashes) {
        hearing->placements[hearing->listed++] = so_far;
        return;
    }
    if (role == ROLES) return;
    Nodes seats = hearing->candidate.roles[role] & hearing->suspects;
    int size = size_of(seats);
    for (int lying = clamp(liars, 0, size); lying >= 0; lying--)
        for (int crashing = clamp(crashes, 0, size - lying); crashing >= 0; crashing--) {
            if (hearing->listed > hearing->limit) return;
            Nodes both = seat(hearing, seats, lying + crashing), here = first_from(both, 0, lying);
            Placement next = {so_far.liars | here, so_far.crashers | (both ^ here)};
            list_placements(hearing, next, role + 1, liars - lying, crashes - crashing);
        }
}

/* Draws `count` of the `free` nodes. Faults do most harm together, so half of the time one role gets all. */
static Nodes scatter(Hearing *hearing, Nodes free, int count) {
    Nodes taken = 0;
    for (int left; (left = count - size_of(taken)) && free & ~taken;) {
        uint32_t role = 1 + draw(&hearing->screen->random) % (ROLES - 1),
                 lot = draw(&hearing->screen->random);
        Nodes seats = hearing->candidate.roles[role] & free & ~taken;
        taken |= seat(hearing, seats, lot & 1 ? left : 1 + (int)lot / 2 % left);
    }
    return taken;
}

/* A fault in a node that sends nothing only matters if that node's delivery counts, or to make up the number.
 */
static Nodes suspects(const Candidate *candidate, const Trial *trial, int faults) {
    Nodes nodes = candidate->sending & ~1;
    for (int role = 1; role < ROLES && trial->uniform && trial->kind != VALIDITY; role++)
        nodes |= lowest(candidate->roles[role]);
    return nodes | first_from(candidate->everyone & ~nodes & ~1, 0, faults - size_of(nodes));
}

/* Tries every placement, or a sample if there are too many. Returns 1 on a violation. */
static int place_with_origin(Hearing *hearing, int origin_lies, int origin_crashes) {
    int liars = hearing->trial->liars - origin_lies, crashes = hearing->trial->crashes - origin_crashes;
    if (liars < 0 || crashes < 0) return 0;
    int spared = origin_lies || origin_crashes ? 3 : 1; /* the origin, and then a witness and a victim */
    crashes = clamp(crashes, 0, clamp(hearing->candidate.n - spared - liars, 0, NODES));
    hearing->suspects = suspects(&hearing->candidate, hearing->trial, liars + crashes);
    hearing->attack.uniform = hearing->trial->uniform;
    hearing->listed = 0;
    list_placements(hearing, (Placement){origin_lies, origin_crashes}, 1, liars, crashes);
    for (int index = 0; index < hearing->listed && index < hearing->limit; index++, hearing->tried++) {
        Placement faults = hearing->placements[index];
        if (hearing->listed > hearing->limit) {
            faults.liars = origin_lies | scatter(hearing, hearing->suspects, liars);
            faults.crashers = origin_crashes | scatter(hearing, hearing->suspects & ~faults.liars, crashes);
        }
        hearing->attack.liars = faults.liars;
        hearing->attack.crashers = faults.crashers;
        if (try_placement(hearing)) return 1;
    }
    return 0;
}

/* Moves the library's entry at `position` to the front, and returns it. */
static Attack *promote(Screen *screen, int position) {
    uint8_t entry = screen->order[position];
    memmove(screen->order + 1, screen->order, position);
    screen->order[0] = entry;
    return &screen->attacks[entry];
}

static int play_library(Hearing *hearing) {
    Screen *screen = hearing->screen;
    const Trial *trial = hearing->trial;
    for (int position = 0; position < screen->attack_count; position++) {
        const Attack *attack = &screen->attacks[screen->order[position]];
        if (size_of(attack->liars) > trial->liars || attack->uniform > trial->uniform ||
            size_of(attack->liars | attack->crashers) > trial->liars + trial->crashes)
            continue;
        if (!play(&hearing->candidate, attack, &hearing->spread, hearing->locked)) continue;
        promote(screen, position);
        return report_starved(hearing, correct_in(&hearing->candidate, attack), attack->open);
    }
    return 0;
}

/* Whether so many liars among `others` can meet all of a rule's tests. */
static int can_be_met(const Rule *rule, Nodes others, int liars) {
    int needed = 0;
    for (const Test *test = rule->tests; test < rule->tests + rule->test_count; test++) {
        if (test->count > liars || test->count > size_of(test->senders & others)) return 0;
        needed += test->count;
    }
    if (rule->test_count == 2) needed -= size_of(rule->tests[0].senders & rule->tests[1].senders & others);
    return needed <= liars;
}

static int floodable(Hearing *hearing) {
    const Candidate *candidate = &hearing->candidate;
    int floods = 0;
    for (const Rule *rule = candidate->rules; rule < candidate->rules + candidate->rule_count; rule++) {
        int alone = 0;
        for (Nodes left = rule->relay && rule->test_count ? rule->at : 0; left && !alone; left &= left - 1)
            alone = can_be_met(rule, ~lowest(left), hearing->trial->liars);
        if (alone) hearing->report->fates[rule->slot] = FIRED + HELPED;
        floods |= alone;
    }
    return floods;
}

static int fails(Hearing *hearing, int effort) {
    int kind = hearing->trial->kind;
    if (kind == FLOOD) return floodable(hearing);
    if (kind == TOTALITY && play_library(hearing)) return 1;
    if (kind == TOTALITY && !hearing->screen->probes) return 0;
    int fewest = hearing->candidate.ringed ? RING_ROUNDS : 1;
    int rounds = hearing->candidate.ringed || kind == TOTALITY ? effort * fewest : 1;
    hearing->limit = kind == TOTALITY ? PROBED_PLACEMENTS : PLACEMENTS;
    for (hearing->round = hearing->tried = 0; hearing->round < rounds; hearing->round++) {
        if (hearing->round >= fewest && hearing->tried >= effort * PLACEMENTS_AN_EFFORT) break;
        if (kind == TOTALITY ? place_with_origin(hearing, 1, 0) || place_with_origin(hearing, 0, 1)
                             : place_with_origin(hearing, 0, 0))
            return 1;
    }
    return 0;
}

static uint32_t digest_of(const Row *row) {
    uint64_t words[sizeof *row / 8], digest = 0;
    memcpy(words, row, sizeof words);
    for (unsigned index = 0; index < sizeof words / 8; index++)
        digest = (digest ^ digest >> 29 ^ words[index]) * 0x9E3779B97F4A7C15u;
    return digest >> 32 | 1u << 31;
}

static void count_messages(const Candidate *candidate, const Spread *spread, Report *report) {
    for (int node = 0; node < candidate->n; node++) {
        uint32_t received = 0;
        for (int type = 1; type < TYPES; type++)
            received += size_of(spread->inbox[type][node] & ~only(node));
        report->messages += received;
        uint32_t mark = (received + 1 + 256 * !node) * 0x9E3779B1u;
        report->traffic += (mark ^ mark >> 15) * 0x85EBCA77u;
    }
}

void screen_cost(Screen *screen, int count, Entry *entries) {
    Hearing hearing = {.screen = screen};
    Candidate *candidate = &hearing.candidate;
    Spread *spread = &hearing.spread;
    for (Entry *entry = entries; entry < entries + count; entry++) {
        Report *report = hearing.report = &entry->report;
        entry->pruned = entry->genes;
        *report = (Report){.kind = QUIET, .occupied = prune(candidate, &entry->pruned, screen->n)};
        report->digest = digest_of(&entry->pruned);
        report->bulk = size_of(report->occupied);
        compile(candidate, &entry->pruned, screen->n);
        for (int index = 0; index < candidate->rule_count; index++) {
            const Rule *rule = &candidate->rules[index];
            report->bulk += 1 + rule->test_count;
            report->ringed |= rule->test_count && entry->pruned.rules[rule->slot].next;
        }
        spread_plainly(candidate, spread, candidate->everyone, NULL, 0);
        count_messages(candidate, spread, report);
        report->steps = spread->last_delivery;
        report->level = spread->acted[0] == candidate->everyone;
        report_starved(&hearing, candidate->everyone, NULL);
    }
}

int screen_try(Screen *screen, int count, const int64_t *order, Entry *entries, int quota, int effort) {
    Hearing hearing = {.screen = screen};
    int tried = 0;
    for (; tried < count && quota > 0; tried++) {
        Entry *entry = &entries[order[tried]];
        Report *report = hearing.report = &entry->report, *memo = &screen->memo[report->digest % MEMO];
        if (effort == 1 && memo->digest == report->digest) {
            *report = *memo;
            continue;
        }
        compile(&hearing.candidate, &entry->pruned, screen->n);
        report->kind = PASSED;
        for (report->level = 1; report->level <= screen->trial_count; report->level++) {
            hearing.trial = &screen->trials[report->level - 1];
            if (hearing.trial->grading && !screen->grades) continue;
            if (fails(&hearing, effort)) break;
        }
        if (report->level <= screen->trial_count)
            report->kind = hearing.trial->kind;
        else
            quota--;
        *memo = *report;
    }
    return tried;
}

void screen_learn(Screen *screen, const Attack *attack) {
    if (screen->attack_count < LIBRARY) {
        screen->order[screen->attack_count] = screen->attack_count;
        screen->attack_count++;
    }
    *promote(screen, screen->attack_count - 1) = *attack;
    for (Report *memo = screen->memo; memo < screen->memo + MEMO; memo++)
        if (memo->kind == PASSED) memo->digest = 0;
}
