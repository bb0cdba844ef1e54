/* One task of a station that is evacuated: ledger/evacuation.py as a model for spin.
 *
 * Replica 0 is the owner. It may be evacuated at any moment, since a cut or a pause makes it silent, and it
 * goes on writing and loading whatever the others do. Any replica may crash, and LOST of them may come back
 * with an old disk. A recovery quorum promises and is read in one step: generations.pml has those rounds.
 *
 * -DREPLICAS (4 or 5), -DBALLOTS, -DCRASHES and -DLOST set the size. The other options each plant one bug.
 */
#ifndef REPLICAS
#define REPLICAS 4
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef CRASHES
#define CRASHES 1
#endif
#ifndef LOST
#define LOST 1
#endif
#define COMMIT (REPLICAS - 1)
#define ALL ((1 << REPLICAS) - 1)
#define all_but(k) (ALL & ~(1 << (k)))
#define has(set, k) (((set) >> (k)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

/* A replica's state is one byte: the row's stage, its outcomes, and the number of evacuations' epochs. */
#define SAVED 1
#define CARRIER 2
#define CALLED_OFF 3
#define SECOND_CARRIER 4
#define GIVEN_UP 8
#define CANCELLED 16
#define EPOCH 32
#define stage(s) ((s) & 7)
#define ending(s) ((s) & CANCELLED -> CANCELLED : (s) & GIVEN_UP)
#define epoch(s) ((s) & 224)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define join(a, b) (max(stage(a), stage(b)) | ((a) | (b)) & 24 | max(epoch(a), epoch(b)))
#define has_carrier(s) (stage(s) == CARRIER || stage(s) == SECOND_CARRIER)
#define on_the_belt(s) (stage(s) && !has_carrier(s) && !ending(s))

byte state[REPLICAS], installed[REPLICAS], promised[REPLICAS]; /* a promise ends with its incarnation */
byte working = ALL, kept_running = ALL, lost, crashes, ballots;
byte initial[BALLOTS + 1], installs[BALLOTS + 1], evacuations;
byte backup, backup_installed; /* of the owner's disk. A mirror's is from the start */

byte holders = 1; /* in the owner's memory: who has held its state as that is now */
bool holds_back;  /* and that it has not let the lift start */

bool submitted, picked_up, left_out;
byte told; /* every outcome that a client may have been told */

#define set_state(k, to) holders = (k == 0 && state[0] != (to) -> 1 : holders); state[k] = to

inline copy(from, to) {
    set_state(to, join(state[to], state[from]));
    holders = (from == 0 && state[to] == state[0] -> holders | 1 << to : holders)
}

#define may_copy(a, b) (has(working, a) && has(working, b) && installed[a] == installed[b])
#define can_recover(q) (ballots < BALLOTS && (size(q) >= 4 || size((q) & kept_running) >= 2))

inline form(absent, evacuates) {
    ballots++; quorum = all_but(absent);
    for (i : 0 .. REPLICAS - 1) { latest = (has(quorum, i) -> max(latest, installed[i]) : latest) }
    for (i : 0 .. REPLICAS - 1) {
        merged = (has(quorum, i) && installed[i] == latest -> join(merged, state[i]) : merged);
        promised[i] = (has(quorum, i) -> ballots : promised[i])
    }
#ifdef NO_FENCE
    working = (evacuates -> working : working & ~(quorum));
#else
    working = working & ~(quorum);
#endif
    if
    :: evacuates ->
        evacuations = (submitted -> evacuations | 1 << ballots : evacuations);
#if defined(CANCEL_WHATEVER_IS_OPEN)
        merged = (stage(merged) && !ending(merged) -> merged | CANCELLED : merged);
#elif defined(GO_BY_ONE_MIRROR)
        merged = (on_the_belt(state[1]) -> merged | CANCELLED : merged);
#else
        merged = (on_the_belt(merged) -> merged | CANCELLED : merged);
#endif
#ifndef NO_NEW_EPOCH
        merged = merged + EPOCH
#endif
    :: else
    fi;
    initial[ballots] = merged;
    i = 0; latest = 0; merged = 0; quorum = 0
}

inline install(k) {
    i = promised[k];
    if
    :: k == 0 && epoch(state[0]) == epoch(initial[i]) -> state[0] = join(state[0], initial[i])
    :: else -> state[k] = initial[i]; holds_back = holds_back && k
    fi;
    holders = (k -> holders : 1);
    installed[k] = i; promised[k] = 0; installs[i]++;
    working = working | 1 << k; kept_running = kept_running | 1 << k;
    if
    :: installs[i] >= COMMIT ->
        told = told | ending(initial[i]);
        left_out = left_out || (has(evacuations, i) && !stage(initial[i]))
    :: else
    fi;
    i = 0
}

proctype replica(byte k) {
    byte i, latest, merged, quorum;
end:
    do
    :: d_step { k && may_copy(0, k) -> copy(0, k) }
    :: d_step { promised[k] -> install(k) }
    :: d_step { can_recover(all_but(k)) -> form(k, false) }
    :: d_step { k == 0 && can_recover(ALL) -> form(REPLICAS, false) }
    :: d_step { k == 0 && can_recover(all_but(0)) -> form(0, true) }
    :: atomic {
        crashes < CRASHES ->
        crashes++; promised[k] = 0; working = working & ~(1 << k); kept_running = kept_running & ~(1 << k);
        holders = (k -> holders : 1); holds_back = holds_back && k;
        if
        :: skip
        :: size(lost | 1 << k) <= LOST ->
            lost = lost | 1 << k; state[k] = (k -> 0 : backup); installed[k] = (k -> 0 : backup_installed)
        fi
       }
    od
}

#define is_committed (size(holders) >= COMMIT)
#ifdef LIFT_BEFORE_THE_COMMIT
#define may_lift true
#else
#define may_lift is_committed
#endif

proctype owner() {
end:
    do
    :: d_step { !submitted -> submitted = true; set_state(0, state[0] | SAVED) }
    :: d_step { on_the_belt(state[0]) && is_committed -> holds_back = true; set_state(0, state[0] + 1) }
    :: d_step { stage(state[0]) == CARRIER && holds_back -> holds_back = false; set_state(0, state[0] + 1) }
    :: d_step { has_carrier(state[0]) && !ending(state[0]) && may_lift -> holds_back = false; picked_up = true }
    :: d_step { on_the_belt(state[0]) && is_committed -> set_state(0, state[0] | GIVEN_UP) }
    :: d_step { is_committed -> told = told | ending(state[0]) }
    :: d_step { crashes < CRASHES && LOST -> backup = state[0]; backup_installed = installed[0] }
    od
}

/* A parcel that an evacuation cancels, or lists nowhere, is moved by hand. */
proctype promises() {
end:
    atomic { (picked_up && (told || left_out)) || told == (GIVEN_UP | CANCELLED) -> assert(false) }
}

init {
    byte k;
    atomic { for (k : 0 .. REPLICAS - 1) { run replica(k) }; run owner(); run promises() }
}
