/* One owner's roll at three keepers, as a model for spin. See `skerry/grants/roll.py`. A site has five, and
 * so bears two snapshots where the model bears one.
 *
 * The roll has one robot, or none. The model asserts that an owner which has read its roll after a start has
 * that robot on it, if the robot may hold a grant. Every keeper may restart, and all may lose their
 * disks, which are then empty or known to be copies. After a *snapshot*, a disk is old and seems intact.
 * With OWN_DISK the owner has its own record too, which it may lose, but not to a snapshot. Without that, the
 * model shows what the keepers alone achieve, as they must when the owner's disk goes back unnoticed.
 * The call of the whole fleet is one of `fleet_calls.py`, and its caller may serve any life of the owner.
 *
 * A write reaches a keeper at once, or it stays on the wire and comes at any time, any number of times. The
 * wire's channel lets no message of an earlier life of the owner through, once it has heard a later one.
 */
#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif
#ifndef LOST_DISKS
#define LOST_DISKS 3 /* snapshots included */
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* of the owner */
#endif
#define KEEPER_RESTARTS (LOST_DISKS > 2 -> LOST_DISKS : 2)
#define SERIALS 3
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))

bool may_hold;      /* the robot has a grant that is not over */
byte lost, snapshots, restarts;

/* The owner's memory. Sets have a bit for each keeper. */
byte life = 1, serial = 1;
bool has_read, listed;
byte answered, current, naming; /* the keepers that were read, those with a current record, and those that name it */
byte intact;                    /* those with an intact record */
byte stored;                    /* the keepers that have stored the present listing */

#ifdef OWN_DISK
bool has_own_record = true, own_record;
#ifdef GRANT_BEFORE_THE_OWN_DISK_HAS_IT
#define IS_ON_ITS_OWN_DISK true
#else
#define IS_ON_ITS_OWN_DISK own_record
#endif
#else
#define has_own_record true
#define own_record false
#define IS_ON_ITS_OWN_DISK true
#endif
#ifdef DO_WITHOUT_THE_OWN_RECORD
#define MAY_GO_BY_DISKS true
#else
#define MAY_GO_BY_DISKS has_own_record
#endif

/* The keepers. A record is current if `written_by` is not 0. */
bool record[3];
#ifdef NO_CALLS /* it makes a run smaller; the site then begins with intact records */
bool is_intact[3] = true;
#else
bool is_intact[3];
#endif
byte heard[3], written_by[3], written[3];

/* The write that is on the wire. Keepers are alike, so it is always for keeper 0. */
byte late_life, late_serial;
bool late_listed;

/* The caller. `served` is the life of the owner that its last call is for. */
byte served;
bool has_answered; /* the robot, to that call */

inline keep(k, by, number, names) {
    heard[k] = by; is_intact[k] = true;
    if
#ifdef KEEP_AN_OLDER_SERIAL
    :: true -> record[k] = names; written_by[k] = by; written[k] = number
#else
    :: written_by[k] != by || number > written[k] -> record[k] = names; written_by[k] = by; written[k] = number
#endif
    :: else
    fi
}

active [3] proctype keeper() {
    do
    :: d_step { !has_read && !(answered >> _pid & 1) ->
            heard[_pid] = life; answered = answered | 1 << _pid;
            current = current | (written_by[_pid] != 0) << _pid; naming = naming | record[_pid] << _pid;
            intact = intact | is_intact[_pid] << _pid }
    :: d_step { has_read -> keep(_pid, life, serial, listed) }                /* the reply is lost */
    :: d_step { has_read && listed -> keep(_pid, life, serial, listed); stored = stored | 1 << _pid }
    :: d_step { has_read && _pid == 0 -> late_life = life; late_serial = serial; late_listed = listed }
    :: d_step { late_life && _pid == 0 && late_life >= heard[_pid] ->
            keep(_pid, late_life, late_serial, late_listed) }
    :: atomic { restarts < KEEPER_RESTARTS ->
            restarts++; heard[_pid] = 0; written_by[_pid] = 0; written[_pid] = 0;
#ifndef KEEP_A_ROLL_FOR_AN_EARLIER_LIFE
            late_life = (_pid == 0 -> 0 : late_life);
#endif
            if
            :: lost < LOST_DISKS && snapshots < SNAPSHOTS ->
                lost++; snapshots++; record[_pid] = !record[_pid]; is_intact[_pid] = true
            :: lost < LOST_DISKS -> lost++; record[_pid] = false; is_intact[_pid] = false
            :: true
            fi }
    od
}

#ifndef NO_CALLS
active proctype caller() {
    do
#ifdef JOIN_AN_OPEN_CALL
    :: d_step { !has_read -> served = life }
#else
    :: d_step { !has_read && served != life -> served = life; has_answered = false }
#endif
    :: d_step { served && !may_hold -> has_answered = true }
    od
}
#endif

#ifdef GRANT_ON_ONE_KEEPERS_WORD
#define NEEDED 1
#else
#define NEEDED 2
#endif
#ifdef TRUST_TWO_DISKS
#define DISKS_NEEDED 2
#else
#define DISKS_NEEDED 3
#endif
#ifdef TRUST_ANY_DISK
#define INTACT_NEEDED 0
#else
#define INTACT_NEEDED 2
#endif
#ifdef TAKE_AN_EARLIER_LIFES_CALL
#define IS_SERVED has_answered
#else
#define IS_SERVED (has_answered && served == life)
#endif
#define forget_the_reads answered = 0; current = 0; intact = 0; naming = 0

active proctype owner() {
    do
    :: d_step { !has_read && (count(current) >= 2 ||
                MAY_GO_BY_DISKS && count(answered) >= DISKS_NEEDED && count(intact) >= INTACT_NEEDED) ->
            listed = (count(current) >= 2 -> naming & current : naming | own_record) != 0;
            assert(listed || !may_hold);
            has_read = true; forget_the_reads }
    :: d_step { !has_read && IS_SERVED -> assert(!may_hold); has_read = true; forget_the_reads }
    :: d_step { has_read && !listed && serial < SERIALS -> serial++; listed = true }
#ifdef OWN_DISK
    :: d_step { has_read -> has_own_record = true; own_record = listed }
    :: d_step { !has_read -> has_own_record = false; own_record = false }
#endif
    :: d_step { listed && count(stored) >= NEEDED && IS_ON_ITS_OWN_DISK -> may_hold = true }
    :: may_hold = false
    :: d_step { listed && !may_hold && serial < SERIALS -> serial++; listed = false; stored = 0 }
    :: d_step { life <= RESTARTS ->
            life++; serial = 1; has_read = false; listed = false;
            forget_the_reads; stored = 0 }
    od
}
