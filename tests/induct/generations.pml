/* The generations of one ledger, as a model for spin: quorums, lost disks, and a change of replicas.
 *
 * ledger.pml checks what is said about a parcel, given that committed values are never lost and that a write
 * which a new generation left out never comes back. This model checks those two things, for one write.
 *
 * Generation 0 is established on the old replicas. Up to BALLOTS proposers try to form further generations, all at once
 * and in any order. Every timeout is a free choice, and so is silence: no replica ever has to take a step.
 * An answer counts from the moment it is given, also after its sender has crashed. A lost disk goes back to
 * the start, and nobody can tell. At most LOST disks are lost and not caught up at any one time.
 *
 * MOVED replicas leave, and as many join. With RETIRE, those that leave have been retired but go on running, and
 * count as lost disks. With REMOVE, they are switched off for good at any moment, and count as lost disks only
 * until the ledger has left them. With WRITE_OFF as well, an operator has accepted their loss, which every disk
 * knows. GROWN further replicas join, and a second disk may be lost once they hold the ledger. Replicas of one
 * kind are alike, so they are kept sorted, which makes the search hundreds of times smaller.
 *
 * With NEW_DISKS, those that have left get empty disks, which the bound does not count. They are no witnesses.
 *
 * Because of the confirm round, a generation is formed from what a quorum held at one instant. So by default nothing
 * else happens while a proposer gathers its quorum. STEPWISE drops that shortcut, and checks the round itself.
 *
 * REPLICAS, MOVED, GROWN, BALLOTS, CRASHES, LOST, RETIRE, REMOVE, WRITE_OFF, NEW_DISKS and STEPWISE set the size.
 * The other options each plant one bug. With LOST=1, COMMIT_ON_TWO_OF_THREE is none, and stands for larger ledgers.
 */
#ifndef REPLICAS
#define REPLICAS 6
#endif
#ifndef MOVED
#define MOVED 0
#endif
#ifndef GROWN
#define GROWN 0
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#ifndef LOST
#define LOST 2
#endif

/* Quorums, by the size of a group. */
#ifdef COMMIT_ON_THREE
#define to_commit(size) 3
#elif defined(COMMIT_ON_TWO_OF_THREE)
#define to_commit(size) 2
#else
#define to_commit(size) ((size) <= 3 -> (size) : ((size) == 6 -> 4 : (size) - 1))
#endif
#ifdef RECOVER_FROM_ONE_TOO_FEW
#define to_recover(size) ((size) - 2)
#else
#define to_recover(size) ((size) >= 5 -> (size) - 1 : (size))
#endif
/* So many that have certainly kept their disks are enough too. */
#define covering(size) ((size) == 6 -> 3 : ((size) <= 2 -> 1 : 2))

#define STAYING (REPLICAS - MOVED)
#define NEW_SIZE (REPLICAS + GROWN)
#define NODES (NEW_SIZE + MOVED)
#define kind(n) ((n) < STAYING -> 0 : ((n) < REPLICAS -> 1 : 2)) /* staying, leaving, joining */

/* A tally of votes has one octal digit for each kind. */
#define vote(n) (1 << 3 * kind(n))
#define staying(t) ((t) & 7)
#define among_old(t) (staying(t) + ((t) >> 3 & 7))
#define among_new(t) (staying(t) + ((t) >> 6 & 7))
#ifdef RETIRE
#define GONE MOVED
#else
#define GONE 0
#endif
#ifdef QUORUMS_SHRINK
#define old_quorum(t, size) (among_old(t) >= (size) || (removed && staying(t) == STAYING))
#else
#define old_quorum(t, size) (among_old(t) >= (size))
#endif

/* The groups of a generation. LEFT is what remains of OLD when the others have been written off. */
#define OLD 1
#define NEW 2
#define JOINT 3
#define LEFT 4
#define quorum(g, t, needed) ( \
    (!((g) & OLD) || old_quorum(t, needed(REPLICAS))) && \
    (!((g) & LEFT) || staying(t) >= needed(STAYING)) && \
    (!((g) & NEW) || among_new(t) >= needed(NEW_SIZE)))
#define is_member(n, g) (kind(n) == 0 || (g) & kind(n))

/* A replica is one number, so that replicas can be sorted. The first three fields are on its disk. */
#define PROMISED 0
#define INSTALLED 3
#define HAS_WRITE 6
#define MODE 9
#define IS_LOST 12
#define RECOVERED 15
#define IS_EMPTY 18
#define get(n, field) (node[n] >> field & 7)
#define set(n, field, value) node[n] = node[n] & ~(7 << field) | (value) << field

#define OUTSIDE 0
#define PREPARED 1
#define CONFIRMED 2
#define ACTIVE 3
#define RUNNING_IN_GENERATION_0 (ACTIVE << MODE | (REPLICAS != 5) << RECOVERED)

#define PREPARING 0
#define CONFIRMING 1
#define FORMED 2

int node[NODES];
byte crashes, lost = GONE;
bool removed;
bool moved;     /* a generation of the new replicas alone is established */
byte gathering; /* the ballot for which all else waits */

byte phase[BALLOTS + 1];
byte base[BALLOTS + 1];   /* the latest generation that any of those who confirmed had installed */
short votes[BALLOTS + 1]; /* of those who confirmed; once the generation is formed, of those who installed it */
short sure[BALLOTS + 1];  /* of those who confirmed and had not restarted since they installed a generation */
short blank[BALLOTS + 1]; /* of those who confirmed and are no witnesses */
byte groups[BALLOTS + 1];
bool initial_has_write[BALLOTS + 1];

bool written;
byte written_in;
short holders;

#define established(b) ((b) == 0 || (phase[b] == FORMED && quorum(groups[b], votes[b], to_commit)))
#define may_answer(n) (!removed || kind(n) != 1)
#define lost_for_now (lost + (removed && !moved -> MOVED : 0))
#define may_be_lost (GROWN && !moved -> REPLICAS > 1 : LOST)
#define committed_where_written (written && quorum(groups[written_in], holders, to_commit))

hidden byte i, j;
hidden int swap;

inline finish_step() {
    for (i : 1 .. NODES - 1) {
        j = i;
        do
        :: j > 0 && kind(j) == kind(j - 1) && node[j] < node[j - 1] ->
            swap = node[j]; node[j] = node[j - 1]; node[j - 1] = swap; j--
        :: else -> break
        od
    }
    for (j : 1 .. BALLOTS) {
        if
        :: phase[j] == FORMED ->
            moved = moved || (MOVED + GROWN && groups[j] == NEW && established(j));
            /* What is committed is in every later generation. */
            assert(initial_has_write[j] || !committed_where_written || j <= written_in);
            for (i : 0 .. j - 1) {
                assert(initial_has_write[j] || !(established(i) && initial_has_write[i]));
                /* What an established generation left out is in no later generation. */
                assert(!initial_has_write[j] || !established(i) || initial_has_write[i] || i <= written_in)
            }
        :: else
        fi
    }
    skip
}

inline report(n, b) {
    set(n, MODE, CONFIRMED);
    votes[b] = votes[b] + vote(n);
    sure[b] = sure[b] + (get(n, RECOVERED) && !(GONE && kind(n) == 1) -> vote(n) : 0);
#ifndef EMPTY_DISKS_ARE_WITNESSES
    blank[b] = blank[b] + (get(n, IS_EMPTY) -> vote(n) : 0);
#endif
#ifdef JOIN_THE_ROWS_OF_ALL_GENERATIONS
    initial_has_write[b] = initial_has_write[b] || get(n, HAS_WRITE);
    base[b] = (get(n, INSTALLED) > base[b] -> get(n, INSTALLED) : base[b])
#else
    if
    :: get(n, INSTALLED) > base[b] -> base[b] = get(n, INSTALLED); initial_has_write[b] = get(n, HAS_WRITE)
    :: get(n, INSTALLED) == base[b] -> initial_has_write[b] = initial_has_write[b] || get(n, HAS_WRITE)
    :: else
    fi
#endif
}

inline form(b, g) {
    phase[b] = FORMED; groups[b] = g; votes[b] = 0; sure[b] = 0; blank[b] = 0; base[b] = 0; gathering = 0;
    finish_step()
}

/* One replica's part in one ballot. */
proctype acceptor(byte n; byte b) {
end:
    do
    :: d_step {
        may_answer(n) && phase[b] == PREPARING && get(n, PROMISED) < b && (!gathering || gathering == b) ->
        set(n, PROMISED, b);
        set(n, MODE, PREPARED);
#ifndef STEPWISE
        gathering = b;
#endif
#if !defined(STEPWISE) || defined(NO_CONFIRM_ROUND)
        report(n, b);
#endif
        finish_step()
       }
    :: d_step {
        may_answer(n) && phase[b] == CONFIRMING && get(n, PROMISED) == b && get(n, MODE) == PREPARED ->
        report(n, b);
        finish_step()
       }
    :: d_step {
        may_answer(n) && !gathering && phase[b] == FORMED &&
        get(n, PROMISED) == b && get(n, MODE) == CONFIRMED && is_member(n, groups[b]) ->
        set(n, INSTALLED, b); set(n, HAS_WRITE, initial_has_write[b]); set(n, MODE, ACTIVE);
        set(n, RECOVERED, REPLICAS != 5);
        lost = lost - get(n, IS_LOST); set(n, IS_LOST, 0); set(n, IS_EMPTY, 0);
        votes[b] = votes[b] + vote(n);
        finish_step()
       }
    od
}

proctype replica(byte n) {
end:
    do
    :: d_step {
        may_answer(n) && !gathering &&
        get(n, MODE) == ACTIVE && !get(n, HAS_WRITE) && (!written || written_in == get(n, INSTALLED)) ->
        written = true; written_in = get(n, INSTALLED);
        set(n, HAS_WRITE, 1);
        holders = holders + vote(n);
        finish_step()
       }
    /* A crash with the disk kept is left out: a silent replica can do all that a restarted one can. */
    :: d_step {
        may_answer(n) && !gathering && crashes < CRASHES &&
        node[n] && (lost_for_now < may_be_lost || get(n, IS_LOST) || (GONE && kind(n) == 1)) ->
        crashes++;
        if
        :: GONE && kind(n) == 1 -> node[n] = 0
        :: else -> lost = lost + 1 - get(n, IS_LOST); node[n] = 1 << IS_LOST
        fi;
        finish_step()
       }
#ifdef NEW_DISKS
    :: d_step {
        !gathering && moved && kind(n) == 1 && !get(n, IS_EMPTY) ->
        lost = lost - get(n, IS_LOST); node[n] = 1 << IS_EMPTY;
        finish_step()
       }
#endif
    od
}

#define known groups[base[b]]
#ifdef TRUST_AN_OUTGROWN_GENERATION
#define outgrown false
#else
#define outgrown (!(known & NEW) && (GROWN || known == LEFT))
#endif
#define enough(g) ((quorum(g, votes[b] - blank[b], to_recover) && !outgrown) || \
    (quorum(g, votes[b], to_commit) && quorum(g, sure[b], covering)))
#define proven ((!(known & ~NEW) || enough(known & ~NEW)) && (!(known & NEW) || enough(NEW)))
#define everybody (among_new(votes[b]) == NEW_SIZE && (removed || GONE || among_old(votes[b]) == REPLICAS))
#define may_form (phase[b] != FORMED && (proven || (everybody && quorum(known, votes[b], to_commit))))
#ifdef ACCEPTANCE_IS_A_STANDING_LICENCE
#define may_abandon (staying(votes[b]) == STAYING)
#else
#define may_abandon everybody
#endif

/* Without an acceptance of loss, the bound holds when the leaving replicas are switched off. */
proctype operator() {
end:
#ifdef WRITE_OFF
    d_step { !gathering && !lost -> removed = true }
#else
    d_step { !gathering && (moved || lost + MOVED <= LOST) -> removed = true }
#endif
}

proctype proposer(byte b) {
end:
    do
#ifdef STEPWISE
    :: d_step { phase[b] == PREPARING -> phase[b] = CONFIRMING }
#endif
    :: d_step { may_form -> form(b, known) }
#ifdef NO_JOINT_GENERATION
    :: d_step { may_form && known == OLD -> form(b, NEW) }
#else
    :: d_step { MOVED + GROWN && may_form && !(known & NEW) -> form(b, known | NEW) }
#endif
#ifdef WRITE_OFF
    :: d_step { phase[b] != FORMED && removed && known == OLD && may_abandon -> form(b, LEFT) }
    :: d_step { phase[b] != FORMED && removed && known == JOINT && may_abandon -> form(b, LEFT | NEW) }
#endif
#ifdef DROP_THE_OLD_REPLICAS_TOO_SOON
    :: d_step { may_form && known & NEW && known != NEW -> form(b, NEW) }
#else
    :: d_step { may_form && known & NEW && known != NEW && established(base[b]) -> form(b, NEW) }
#endif
    od
}

init {
    byte n, b;
    atomic {
        groups[0] = OLD;
        for (n : 0 .. NODES - 1) {
            node[n] = (n < REPLICAS -> RUNNING_IN_GENERATION_0 : 0);
            run replica(n);
            for (b : 1 .. BALLOTS) { run acceptor(n, b) }
        }
        for (b : 1 .. BALLOTS) { run proposer(b) }
#ifdef REMOVE
        run operator()
#endif
    }
}
