/* Gives each node of a shape a place in a network, so that the forecast price after repair is low. */

enum { MOST_MESSAGES = NODES * SLOTS };
static const float FIRST_PLACING_HEAT = 0.3f;

/* An outline as lists. A bond is between nodes that share readers, and never failed together. */
typedef struct {
    const Outline *outline;
    int messages, bonds;
    struct {
        uint8_t sort, from, to;
    } message[MOST_MESSAGES];
    struct {
        uint8_t misfit, one, other, readers;
    } bond[NODES * NODES];
} Parts;

static void list_parts(const Outline *o, Parts *parts, bool with_bonds) {
    unsigned readers[NODES] = {0};
    parts->outline = o, parts->messages = parts->bonds = 0;
    for (int to = 0; to < o->n; to++)
        EACH (slot, o->heard[to] & ~own(to)) {
            int from = slot / KINDS,
                sort = CROSSES * !(o->mates[to] >> from & 1) + TO_CORE * (o->core >> to & 1);
            parts->message[parts->messages++] = (typeof(*parts->message)){sort, from, to};
            readers[from] |= 1 << to;
        }
    for (int one = 0; with_bonds && one < o->n; one++)
        EACH (other, ((1 << one) - 1) & ~o->fellows[one])
            if (readers[one] & readers[other])
                parts->bond[parts->bonds++] =
                    (typeof(*parts->bond)){o->core >> one & o->core >> other & 1 ? CORE_BONDS : BONDS, one,
                                           other, size_of(readers[one] & readers[other])};
}

/* A `rough` forecast leaves out what depends on the choice of nodes within a site. */
static inline void forecast(const Target *t, const Parts *parts, Placing *p, bool rough) {
    const Outline *o = parts->outline;
    unsigned covered = 0, voters = 0, writers[GONE + 1] = {0};
    float sum = 0;
    memset(p->misfits, 0, sizeof p->misfits);
    for (typeof(*parts->message) *m = parts->message; m < parts->message + parts->messages; m++) {
        int from = p->place[m->from], to = p->place[m->to];
        sum += t->message[m->sort][from][to], writers[to] |= 1 << from;
    }
    for (int node = 0; node < o->n; node++) {
        covered |= 1 << p->place[node], voters |= (o->voters >> node & 1) << p->place[node];
        p->misfits[CORE_GONE] += o->core >> node & (p->place[node] == GONE);
    }
    EACH (node, ((1 << t->n) - 1) & ~covered)
        sum += t->newcomer[node];
    p->misfits[NO_VOTE] = !rough && voters && t->too_few[(uint16_t)voters / 8] >> voters % 8 & 1;
    EACH (node, rough ? 0 : (uint16_t)covered & ~1) {
        unsigned bit = node << t->n | (writers[node] & t->linked[node]);
        p->misfits[FEW_WRITERS] += !(t->enough[bit / 8] >> bit % 8 & 1);
    }
    for (typeof(*parts->bond) *b = parts->bond; b < parts->bond + parts->bonds; b++)
        p->misfits[b->misfit] += b->readers * (t->fellows[p->place[b->one]] >> p->place[b->other] & 1);
    for (int misfit = 0; misfit < MISFITS; misfit++)
        sum += t->misfit[misfit] * p->misfits[misfit];
    p->forecast = sum;
}

/* Each site's nodes go to its match, the busiest first. A node of the core with no room there goes anywhere.
 */
static void fill_sites(const Target *t, const Parts *parts, const uint8_t *match, Placing *p) {
    const Outline *o = parts->outline;
    unsigned free = ((1 << t->n) - 1) & ~1, waiting = ((1 << o->n) - 1) & ~1;
    for (int pass = 0; pass < 3; pass++)
        for (const uint8_t *node = o->busiest; node < o->busiest + o->n; node++) {
            if (!((pass < 2 ? waiting & o->core : waiting) >> *node & 1)) continue;
            unsigned room = pass == 1 ? free : free & t->site[match[o->site[*node]]];
            p->place[*node] = room ? __builtin_ctz(room) : GONE;
            free &= ~(room & -room), waiting &= ~((room != 0) << *node);
        }
    forecast(t, parts, p, true);
}

/* Both list their sites by size, so that is the first match. Two sites then swap for as long as it gains. */
static void match_sites(const Target *t, const Parts *parts, Placing *best) {
    uint8_t match[NODES] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    int sites = t->sites;
    for (int node = 0; node < parts->outline->n; node++)
        sites = max(sites, parts->outline->site[node] + 1);
    fill_sites(t, parts, match, best);
    for (int pass = 0, gains = 1; pass < 2 && gains; pass++) {
        gains = 0;
        for (int one = 1; one < sites; one++)
            for (int other = one + 1; other < min(sites, one + 5); other++) {
                Placing trial = *best;
                uint8_t first = match[one], second = match[other];
                match[one] = second, match[other] = first, fill_sites(t, parts, match, &trial);
                if (trial.forecast < best->forecast)
                    *best = trial, gains++;
                else
                    match[one] = first, match[other] = second;
            }
    }
}

/* Anneals the places, by moving one node or exchanging two. Half of the edits stay within a site. */
static void exchange_nodes(const Target *t, const Parts *parts, Placing *best, int edits, Rng *rng) {
    int n = parts->outline->n;
    forecast(t, parts, best, false);
    for (Placing now = *best; edits--;) {
        Placing trial = now;
        int node = 1 + rng_below(rng, n - 1), old = now.place[node];
        unsigned places = (rng_coin(rng) ? t->mates[old] : 0) & ~(1 | 1 << old);
        int to = rng_member(rng, places ? places : ((1 << t->n) - 2 | 1 << GONE) & ~(1 << old));
        for (int other = 1; other < n && to != GONE; other++)
            trial.place[other] = now.place[other] == to ? old : now.place[other];
        trial.place[node] = to, forecast(t, parts, &trial, false);
        if (trial.forecast > now.forecast - FIRST_PLACING_HEAT * min(edits, 600) / 600 * logf(rng_unit(rng)))
            continue;
        if ((now = trial).forecast < best->forecast) *best = now;
    }
}

/* With no `edits` it matches the sites, and otherwise it goes on from the given places. */
void place(const Target *target, const Outline *outlines, Placing *placings, int count, int edits,
           uint64_t seed) {
    Parts parts;
    Rng rng = {seed};
    for (Placing *p = placings; p < placings + count; p++) {
        list_parts(outlines + p->shape, &parts, edits);
        edits ? exchange_nodes(target, &parts, p, edits, &rng) : match_sites(target, &parts, p);
    }
}
