/* One carried parcel, two chutes and a redirect: docs/chutes.md as a model for spin.
 *
 * The ledger is what ledger.pml and generations.pml show it to be: its committed values form a chain. Two
 * replicas write facts into rows of their own, and act on the last value that each saw committed, however old.
 * Replica 0 is the sequencer. A crash loses whatever was not committed, unless the other has heard of it.
 *
 * The carrier is as bad as can be. It arrives at either chute at any time, with any label, and its vehicle's
 * file may be so old that it still has the parcel after a drop. So where the stations send it is left out.
 * Requests, permits and accounts stay on the wire for ever, and arrive at any time, often or never. An eject
 * station restarts with its disk kept, or with any part of it lost.
 *
 * The task lists chutes 0 and 1, and the client redirects it to chute 1 alone. With -DDRAIN, an operator
 * drains chute 0 in place of that. With -DROUNDS, any replica may close the first round of permits at any
 * time. -DREQUESTS and -DRESTARTS set the size. -DSHOW_* make a good ending an error, to prove that it can be
 * reached. The other options each take one rule out.
 */
#ifndef REQUESTS
#define REQUESTS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define PERMIT(n) (1 << (n)) /* n is 0 to 2 */
#define PERMITS 7
#define RELEASED(permits) ((permits) << 3)
#define PROPOSED 64
#define REDIRECTED 128
#define VOID 256
#define WENT_DOWN(c) (512 << (c))
#define DELIVERED 1536
#define ROUND_CLOSED 2048
#define NEXT_ROUND 4096

/* The second round has bits of its own, and a row that is in it ignores those of the first. */
#define offset(r) ((r) & NEXT_ROUND -> 13 : 0)
#define listed(r) (((r) >> offset(r)) & PERMITS)
#define note(bits) row[k] = row[k] | ((bits) << offset(row[k]))
#define is_between_rounds(r) (((r) & ROUND_CLOSED) && !((r) & NEXT_ROUND))

#define unreleased(r) (listed(r) & ~((r) >> (offset(r) + 3)))
#define held(r) (unreleased(r) & ((r) & REDIRECTED -> asked_by[1] : PERMITS))
#define is_closed(r) (((r) & PROPOSED) && !((r) & REDIRECTED))
#define deliverable(r) (!((r) & (VOID | DELIVERED)))

#ifdef TRUST_THE_LABEL
#define lists(r, c) true
#else
#define lists(r, c) ((c) == 1 || !((r) & REDIRECTED))
#endif
#ifdef SEVERAL_HOLDERS
#define is_alone(r, c) true
#else
#define is_alone(r, c) (!(held(r) & ~asked_by[c]))
#endif
#ifdef GRANT_WHILE_CLOSED
#define is_open(r) true
#else
#define is_open(r) (!is_closed(r))
#endif
#ifdef GRANT_BETWEEN_ROUNDS
#define is_in_a_round(r) true
#else
#define is_in_a_round(r) (!is_between_rounds(r))
#endif
#define may_unload(r, c) (deliverable(r) && is_open(r) && is_in_a_round(r) && lists(r, c) && is_alone(r, c))

int row[2], seen[2], committed;

/* Sets of requests, for each chute. */
byte asked_by[2];
byte mine[2];     /* of its present incarnation */
byte visit[2];    /* the one whose permit it would use */
byte unused[2];   /* on its disk */
byte released[2]; /* it has said so, in answer to a recall */
byte voided[2];   /* likewise, in answer to a void */
byte granted, requests, restarts;
bool took[2], receipt[2], has_voided[2];

bool drain_saved, drain_stored, knows_drain, drain_told;
bool dropped[2], told_redirected, told_too_late, told_lost;

inline commit(k) { row[k] = row[k] | committed; committed = row[k]; seen[k] = committed }

#ifdef GRANT_BEFORE_THE_COMMIT
#define basis row[k]
#else
#define basis seen[k]
#endif
#define may_list(n, c) ((asked_by[c] & PERMIT(n)) && may_unload(row[k], c))
#define may_list_any(n) (may_list(n, 0) || may_list(n, 1))
#define may_grant(c) ((listed(basis) & visit[c]) && may_unload(basis, c))

#if defined(OPEN_WITHOUT_AN_ACCOUNT)
#define may_open (is_closed(seen[k]))
#elif defined(OPEN_BEFORE_THE_CLOSE_COMMITS)
#define may_open (is_closed(row[k]) && !held(row[k]))
#else
#define may_open (is_closed(seen[k]) && !held(seen[k]))
#endif

#if defined(CLEAR_WITHOUT_AN_ACCOUNT)
#define may_clear (is_between_rounds(seen[k]))
#elif defined(CLEAR_BEFORE_THE_CLOSE_COMMITS)
#define may_clear (is_between_rounds(row[k]) && !held(row[k]))
#else
#define may_clear (is_between_rounds(seen[k]) && !held(seen[k]))
#endif

proctype replica(byte k) {
end:
    do
    :: d_step { commit(k) }
    :: d_step { row[k] = row[k] | row[1 - k] }
    :: d_step { row[k] = committed; seen[k] = committed }
    :: d_step { may_list_any(0) -> note(PERMIT(0)) }
    :: d_step { may_list_any(1) -> note(PERMIT(1)) }
    :: d_step { may_list_any(2) -> note(PERMIT(2)) }
    :: d_step { may_grant(0) -> granted = granted | visit[0] }
    :: d_step { may_grant(1) -> granted = granted | visit[1] }
    :: d_step { note(RELEASED(released[0] & listed(row[k]))) }
    :: d_step { note(RELEASED(released[1] & listed(row[k]))) }
    :: d_step { receipt[0] -> row[k] = row[k] | WENT_DOWN(0); commit(k) }
    :: d_step { receipt[1] -> row[k] = row[k] | WENT_DOWN(1); commit(k) }
    :: d_step { may_open -> row[k] = row[k] | REDIRECTED }
#ifdef ROUNDS
    :: d_step { !held(row[k]) -> row[k] = row[k] | ROUND_CLOSED }
    :: d_step { may_clear -> row[k] = row[k] | NEXT_ROUND }
#endif
    od
}

#ifdef VOID_AT_ONE_CHUTE
#define is_accounted_for(c) (!(unreleased(row[0]) & asked_by[c] & ~voided[c]))
#else
#define is_accounted_for(c) (!(unreleased(row[0]) & ~voided[c]))
#endif

proctype sequencer() {
end:
    do
#if defined(DRAIN)
    :: d_step { drain_saved = true }
    :: d_step { drain_saved -> drain_stored = true; drain_told = true }
    :: d_step { !knows_drain -> knows_drain = true; drain_stored = drain_saved }
#else
    :: d_step { deliverable(row[0]) && !held(row[0]) -> row[0] = row[0] | PROPOSED }
    :: d_step { seen[0] & REDIRECTED -> told_redirected = true }
    :: d_step { (seen[0] & DELIVERED) && !(seen[0] & REDIRECTED) -> told_too_late = true }
#endif
#ifdef GIVE_UP
    :: d_step { deliverable(row[0]) -> row[0] = row[0] | VOID }
    :: d_step { (seen[0] & VOID) && has_voided[0] && is_accounted_for(0) -> told_lost = true }
    :: d_step { (seen[0] & VOID) && has_voided[1] && is_accounted_for(1) -> told_lost = true }
#endif
    od
}

inline end_visit() { unused[c] = unused[c] | visit[c]; granted = granted & ~visit[c]; visit[c] = 0 }

#ifdef SPEAK_FOR_EARLIER_INCARNATIONS
#define account asked_by[c]
#else
#define account (mine[c] | unused[c])
#endif
#if defined(DRAIN) && !defined(TRUST_THE_DISK_ABOUT_DRAINS)
#define is_in_service (c == 1 || (knows_drain && !drain_stored))
#else
#define is_in_service (c == 1 || !drain_stored)
#endif

proctype chute(byte c) {
end:
    do
    :: d_step {
        !visit[c] && !took[c] && requests < REQUESTS ->
        visit[c] = PERMIT(requests); requests++;
        mine[c] = mine[c] | visit[c]; asked_by[c] = asked_by[c] | visit[c]
       }
    :: d_step {
        (granted & visit[c]) && is_in_service ->
        assert(c == 1 || !drain_told);
        dropped[c] = true; took[c] = true; granted = granted & ~visit[c]; visit[c] = 0
       }
    :: d_step { took[c] -> receipt[c] = true }
    :: d_step { visit[c] -> end_visit() }
    :: d_step {
        !took[c] ->
#ifndef USE_A_RELEASED_PERMIT
        end_visit();
#endif
        released[c] = released[c] | account
       }
    :: d_step { (committed & VOID) && !took[c] -> end_visit(); has_voided[c] = true; voided[c] = voided[c] | account }
    :: atomic {
        restarts < RESTARTS ->
        restarts++; granted = granted & ~visit[c]; visit[c] = 0; mine[c] = 0; knows_drain = knows_drain && c;
        if :: skip :: took[c] = false fi;
        if :: skip :: unused[c] = 0 fi;
        if :: skip :: drain_stored = drain_stored && c fi
       }
    od
}

proctype promises() {
end:
    atomic {
#if defined(SHOW_A_CHANGE_AFTER_A_PERMIT)
        ((committed & asked_by[0]) && (committed & WENT_DOWN(1)) && !(committed & PROPOSED)) ||
#elif defined(SHOW_A_DELIVERY_IN_THE_NEXT_ROUND)
        ((committed & asked_by[0]) && (committed & WENT_DOWN(1)) && (committed & NEXT_ROUND)) ||
#elif defined(SHOW_A_REDIRECT_AFTER_A_PERMIT)
        ((committed & asked_by[0]) && (committed & WENT_DOWN(1)) && told_redirected) ||
#endif
        (dropped[0] && dropped[1]) ||
        ((committed & WENT_DOWN(0)) && !dropped[0]) || ((committed & WENT_DOWN(1)) && !dropped[1]) ||
        ((committed & REDIRECTED) && (dropped[0] || told_too_late)) ||
        (told_lost && (dropped[0] || dropped[1])) -> assert(false)
    }
}

init {
    atomic { run replica(0); run replica(1); run sequencer(); run chute(0); run chute(1); run promises() }
}
