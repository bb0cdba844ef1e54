/* One parcel, three replicas and an eject station: docs/ledger.md as a model for spin.
 *
 * It commits on two of the three and loses one disk, which stands for the larger ledgers that commit without some
 * replicas. A real ledger of three commits on all of them: generations.pml has the true sizes.
 *
 * Every timeout is a free choice, so the model gives up at every possible moment. Each step is at most one
 * write, and any node may crash between any two steps. Copies wait in a pool from which they are delivered
 * in any order, or lost. Requests and answers between replicas and the eject station are flags that stay
 * set, so they arrive at any later time, any number of times, or never. A row is a set of facts.
 *
 * -DCRASHES, -DVISITS, -DIN_FLIGHT and -DRETIRE set the size. The other options each plant one bug.
 */
#ifndef CRASHES
#define CRASHES 1
#endif
#ifndef VISITS
#define VISITS 1
#endif
#ifndef IN_FLIGHT
#define IN_FLIGHT 1
#endif

#define SAVED 1
#define VISIT(n) (1 << (n)) /* n is 1 or 2 */
#define VOID 8
#define UNCONFIRMED 16
#define LOST 32
#define CANCELLED 64
#define DELIVERED 128
#define ending(r) ((r) >= DELIVERED -> DELIVERED : ((r) >= CANCELLED -> CANCELLED : ((r) >= LOST -> LOST : (r) & UNCONFIRMED)))
/* Once a parcel is delivered or lost, the facts that led there are never read again. */
#define brief(r) ((r) >= DELIVERED -> SAVED | DELIVERED : ((r) & LOST -> (r) & ~6 : (r)))
#define join(a, b) brief((a) | (b))
#define is_open(r) ((r) > 0 && (r) < UNCONFIRMED)
#define deliverable(r) ((r) > 0 && (r) < LOST && !((r) & VOID))
#define foreign(r, n, l) (((r) & VISIT(n)) && incarnation_of[n] != (l) && !withdrawn[n])
#define NOBODY 3

mtype = { outside, belt, deck, chute, diverted };
mtype parcel = outside;

byte row[3];              /* on the disk */
byte settled[3];          /* what the steward remembers of the latest value that settled */
bool whole[3] = true;
byte awaits[3];           /* while it catches up: whom it has still to read */
bool parted[3];           /* this replica knows that the station, replica 0, is retired */
bool offered;             /* in the station's memory: a scan showed the parcel */
byte lost = NOBODY, crashes;
byte from[IN_FLIGHT], to[IN_FLIGHT], value[IN_FLIGHT]; /* a value of 0 is a free place */

byte incarnation = 1, visit, visits, incarnation_of[3];
bool took, granted, withdrawn[3], void_sent, voided[3];

bool acked;
byte told; /* every outcome that a client may have been told */

#define steward(k) (whole[k] && k == (parted[k] -> 1 : 0))

#ifdef GRANT_ON_AN_OLD_VALUE
#define ASKED (VISIT(1) | VISIT(2))
#else
#define ASKED VISIT(visit)
#endif

/* Whatever a replica may say on the strength of a settled value, it says at once. */
inline settle(k) {
    acked = acked || k == 0;
    told = told | ending(row[k]);
    granted = granted || (visit && deliverable(row[k]) && (row[k] & ASKED));
    settled[k] = (steward(k) -> row[k] & (SAVED | VOID | CANCELLED) : 0)
}

inline start_catching_up(k) {
    whole[k] = false;
    awaits[k] = (parted[k] -> 6 : 7) & ~(1 << k)
}

inline forget(i) { from[i] = 0; to[i] = 0; value[i] = 0 }

inline fetch(k, p) {
#ifndef NO_FENCE
    for (i : 0 .. IN_FLIGHT - 1) { if :: value[i] && from[i] == k && to[i] == p -> forget(i) :: else fi }
    i = 0;
#endif
    row[k] = join(row[k], row[p]);
    awaits[k] = awaits[k] & ~(1 << p);
#ifdef CATCH_UP_FROM_ONE
    awaits[k] = 0;
#endif
}

inline post(k, p) {
    i = 0;
    do :: value[i] -> i++ :: else -> break od;
    from[i] = k; to[i] = p; value[i] = row[k];
    i = 0
}

#define room (!value[0] || !value[IN_FLIGHT - 1])
#define NEXT ((k + 1) % 3)
#define LAST ((k + 2) % 3)
#define may_read(p) ((awaits[k] & (1 << p)) && (parted[p] || !parted[k])) /* a roll call names the retired */
#define may_write_to(p) (whole[k] && row[k] && room && !(parted[k] && p == 0))

proctype replica(byte k) {
    byte i;
end:
    do
    :: d_step { may_write_to(NEXT) -> post(k, NEXT) }
    :: d_step { may_write_to(LAST) -> post(k, LAST) }

    /* For the eject station. */
    :: d_step { whole[k] && visits >= 1 && deliverable(row[k]) -> row[k] = row[k] | VISIT(1) }
    :: d_step { whole[k] && visits >= 2 && deliverable(row[k]) -> row[k] = row[k] | VISIT(2) }
    :: d_step { whole[k] && took && row[k] -> row[k] = join(row[k], DELIVERED) }

    /* As the steward. */
    :: d_step { steward(k) && is_open(row[k]) && (k || parcel == deck || parcel == chute) -> row[k] = row[k] | VOID }
#ifdef VOID_BEFORE_IT_SETTLES
#define void_is_safe (row[k] & VOID)
#else
#define void_is_safe (settled[k] & VOID)
#endif
    :: d_step { steward(k) && void_is_safe && !void_sent -> void_sent = true }
#ifdef TRUST_ANY_INCARNATION
#define verdict(l) LOST
#else
#define verdict(l) (foreign(row[k], 1, l) || foreign(row[k], 2, l) -> UNCONFIRMED : LOST)
#endif
    :: d_step { steward(k) && void_is_safe && is_open(row[k]) && voided[1] -> row[k] = join(row[k], verdict(1)) }
    :: d_step { steward(k) && void_is_safe && is_open(row[k]) && voided[2] -> row[k] = join(row[k], verdict(2)) }
    :: d_step { steward(k) && is_open(row[k]) && (parcel == deck || parcel == chute) -> row[k] = row[k] | UNCONFIRMED }

    /* Crashes, with the disk kept or lost, and catching up. */
    :: atomic {
        crashes < CRASHES ->
        crashes++; settled[k] = 0; offered = offered && k; start_catching_up(k);
        if
        :: skip
        :: lost == NOBODY || lost == k -> lost = k; row[k] = 0
        fi
       }
    :: d_step { may_read(NEXT) -> fetch(k, NEXT) }
    :: d_step { may_read(LAST) -> fetch(k, LAST) }
    :: d_step {
        !whole[k] && !awaits[k] ->
        whole[k] = true;
        lost = (lost == k && !parted[1] && !parted[2] -> NOBODY : lost)
       }
#ifdef RETIRE
    /* The station doesn't learn of it, and goes on. Its mirrors learn one at a time. */
    :: d_step { k && !parted[k] && (lost == NOBODY || lost == 0) -> lost = 0; parted[k] = true; start_catching_up(k) }
#endif
    od
}

proctype wire(byte i) {
end:
    do
    :: d_step { value[i] -> forget(i) }
    :: d_step {
        value[i] && whole[to[i]] && !(parted[to[i]] && from[i] == 0) && (parted[to[i]] || !parted[from[i]]) ->
        row[to[i]] = join(row[to[i]], value[i]);
        if :: row[to[i]] == value[i] -> settle(to[i]) :: else fi;
        forget(i)
       }
    od
}

proctype station() {
end:
    do
    :: d_step { whole[0] && !row[0] -> row[0] = SAVED }
#ifdef ACK_BEFORE_IT_SETTLES
    :: d_step { row[0] -> acked = true }
#endif
    :: d_step { settled[0] && is_open(row[0]) && parcel == outside -> parcel = belt }
#ifdef TRUST_THE_LEDGER_NOT_THE_BELT
    :: d_step { whole[0] && !offered && is_open(row[0]) && parcel != outside -> offered = true }
#else
    :: d_step { whole[0] && !offered && parcel == belt -> offered = true }
#endif
    :: d_step { offered && is_open(row[0]) -> assert(parcel == belt); parcel = deck; offered = false }
    :: d_step { offered && is_open(row[0]) -> row[0] = row[0] | CANCELLED }
    :: d_step { offered && (settled[0] & CANCELLED) -> parcel = diverted; offered = false }
    od
}

proctype eject() {
end:
    do
    :: d_step { parcel == deck && !visit && visits < VISITS -> visits++; visit = visits; incarnation_of[visit] = incarnation }
    :: d_step { visit && granted && parcel == deck -> parcel = chute; took = true; granted = false; visit = 0 }
    :: d_step { visit -> withdrawn[visit] = true; granted = false; visit = 0 }
    :: d_step { void_sent && !took -> granted = false; visit = 0; voided[incarnation] = true }
    :: atomic { incarnation == 1 -> incarnation = 2; granted = false; visit = 0; if :: took = false :: skip fi }
    od
}

proctype promises() {
end:
    atomic {
        (acked && !row[0] && steward(0)) ||
        (acked && !row[1] && steward(1)) ||
        ((told & DELIVERED) && parcel != chute) ||
        ((told & LOST) && parcel == chute) ||
        (told != (told & -told) && told != (UNCONFIRMED | DELIVERED)) ||
        ((told & CANCELLED) && (parcel == deck || parcel == chute)) -> assert(false)
    }
}

init {
    atomic {
        run replica(0); run replica(1); run replica(2);
        run wire(0);
#if IN_FLIGHT > 1
        run wire(1);
#endif
        run station(); run eject(); run promises()
    }
}
