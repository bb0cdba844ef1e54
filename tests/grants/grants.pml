/* One crossing and its grants, as a model for spin. journal/2240-grants-at-crossings.md has the protocol.
 *
 * The geometry is assumed: two vehicles can touch at a crossing only if they come by different ways, and
 * neither creeps. So the model leaves creeping out. It asserts that no two vehicles ever hold orders to enter
 * at full speed by different ways.
 *
 * A message stays on the network once it has been sent, and is received at any time, any number of times, or
 * never. This covers loss, delay, reordering and any number of relays. Nothing forces a node to take its next
 * step, so each can pause anywhere, while its vehicle drives on. Orders reach a vehicle in order, or never.
 *
 * -DROBOTS, -DREQUESTS (of each robot), -DRESTARTS (of robots) and -DOWNER_RESTARTS set the size.
 * -DFROM and -DTO give three plans that change the crossing's rule, and -DJOIN three that add robot 0.
 * -DTOWING lets a person switch a robot off and take it away.
 * An owner's roll is taken as a register that loses nothing. `roll.pml` shows that its keepers are one.
 * The SHOW options assert that a good ending can't be reached. The others each plant one bug.
 */
#ifndef ROBOTS
#define ROBOTS 2
#endif
#ifndef REQUESTS
#define REQUESTS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef OWNER_RESTARTS
#define OWNER_RESTARTS 1
#endif
#define bit(k) (1 << (k))
#define has(set, k) (((set) >> (k)) & 1)
#define ALL (bit(ROBOTS) - 1)

/* A plan's rule for the crossing. Rules 0 and 1 make that way the main axis, which needs no grant. */
#define AXIS_0 0
#define AXIS_1 1
#define OWNER_0 2
#define OWNER_1 3
#define ALL_CREEP 4
#if defined(TO) || defined(JOIN)
#define SEVERAL_PLANS
#endif
#ifndef TO
#define FROM OWNER_0
#define BETWEEN OWNER_0
#define TO OWNER_0
#elif defined(CHANGE_IN_ONE_STEP)
#define BETWEEN TO
#else
#define BETWEEN ALL_CREEP
#endif
#define OWNERS (1 + TO / OWNER_1)
byte rule[4] = {FROM, BETWEEN, TO, AXIS_0}; /* plan 3 is a rival of plan 2 */
byte newest;         /* the last plan that has been signed */
byte oldest;         /* the oldest plan that an induct station still holds */
byte plan_answers;   /* the robots that have answered the roll call of plan 1 */

#ifdef JOIN
#define in_service(p) ((p) == 0 -> ALL - 1 : ALL)
#else
#define in_service(p) ALL
#endif

/* A robot has one passage of the crossing at a time, which is in one of these stages. */
#define NONE 0
#define ASKED 1
#define DECIDED 2    /* on full speed, but the order has not left yet */
#define ORDERED 3
#define CANCELLING 4 /* until the vehicle confirms that it stands and has no order */
byte stage[ROBOTS], way[ROBOTS], plan[ROBOTS], made[ROBOTS], request[ROBOTS];
byte confirmed = ALL; /* the robots whose plan an induct station has confirmed since their start */
byte off;             /* the robots that a person has switched off for good, and taken from the floor */
byte restarts;

/* A vehicle's orders at full speed, on their way and accepted. Each is 0, or 1 plus the way. */
byte on_its_way[ROBOTS], base[ROBOTS];
byte arrived; /* the vehicles that have reported the crossing's middle for their present order */

/* The network. Each request has a bit in each of these sets. */
#define IDS (ROBOTS * REQUESTS)
#define robot_of(id) ((id) / REQUESTS)
#define ids_of(r) ((bit(REQUESTS) - 1) << (r) * REQUESTS)
byte asks, grants, dones, by_way_1, ask_plan[IDS];

/* The owners. Neither stores anything, but for the planted bug that trusts a disk. */
byte owner_plan[2], holds[2], roll[2], owner_restarts;
byte listed[2]; /* the robots on each owner's roll, which outlives its restarts */

#define answered(set, p) ((((set) | off) & in_service(p)) == in_service(p))
#define same_way(id) (has(by_way_1, id) -> by_way_1 : ~by_way_1)
#define runs(r) (!has(off, r))

#ifdef ANSWER_WHILE_A_PASSAGE_IS_OPEN
#define may_answer(r) (runs(r) && has(confirmed, r))
#else
#define may_answer(r) (runs(r) && stage[r] == NONE && has(confirmed, r))
#endif

inline end_passage() {
    stage[me] = NONE; way[me] = 0; request[me] = 0; arrived = arrived & ~bit(me)
}

active [ROBOTS] proctype robot() {
    byte me = _pid;
    do
    /* It comes by either way, and has the main axis or asks. Otherwise it creeps, which needs no step. */
    :: d_step { runs(me) && stage[me] == NONE && has(confirmed & in_service(plan[me]), me) &&
                rule[plan[me]] < OWNER_0 ->
            way[me] = rule[plan[me]]; stage[me] = DECIDED }
    :: atomic { runs(me) && stage[me] == NONE && has(confirmed & in_service(plan[me]), me) && made[me] < REQUESTS &&
                rule[plan[me]] >= OWNER_0 && rule[plan[me]] != ALL_CREEP ->
#ifdef SEVERAL_PLANS
            way[me] = me % 2; /* following is left to the runs with one plan */
#else
            if :: way[me] = 0 :: way[me] = 1 fi;
#endif
            request[me] = bit(me * REQUESTS + made[me]);
            ask_plan[me * REQUESTS + made[me]] = plan[me];
            asks = asks | request[me];
            by_way_1 = (way[me] -> by_way_1 | request[me] : by_way_1);
            made[me]++; stage[me] = ASKED }
#ifdef TAKE_ANY_GRANT
    :: d_step { runs(me) && stage[me] == ASKED && grants & ids_of(me) -> stage[me] = DECIDED }
#else
    :: d_step { runs(me) && stage[me] == ASKED && grants & request[me] -> stage[me] = DECIDED }
#endif
    :: d_step { runs(me) && stage[me] == DECIDED -> on_its_way[me] = 1 + way[me]; stage[me] = ORDERED }

    /* A passage ends if nothing was ordered, or on the vehicle's word. */
    :: d_step { runs(me) && (stage[me] == ASKED || stage[me] == DECIDED) -> end_passage() }
    :: d_step { runs(me) && stage[me] == ORDERED && has(arrived, me) -> end_passage() }
    :: d_step { runs(me) && stage[me] == ORDERED -> stage[me] = CANCELLING }
    :: d_step { runs(me) && stage[me] == CANCELLING && !on_its_way[me] -> base[me] = 0; end_passage() }
#ifdef END_WHEN_THE_CANCEL_IS_SENT
    :: d_step { runs(me) && stage[me] == CANCELLING -> end_passage() }
#endif
#ifdef END_WHEN_THE_VEHICLE_HAS_NO_BASE
    :: d_step { runs(me) && stage[me] == CANCELLING && !base[me] -> end_passage() }
#endif
    /* It says `Done` of any request that is not open. After a restart, its first cancel must have ended. */
    :: d_step { runs(me) && (stage[me] != CANCELLING || request[me]) ->
            dones = dones | asks & ids_of(me) & ~request[me] }

    /* The roll calls of the owners, and that of plan 1. */
    :: d_step { may_answer(me) && plan[me] == owner_plan[0] -> roll[0] = roll[0] | bit(me) }
    :: d_step { may_answer(me) && plan[me] == owner_plan[1] && OWNERS == 2 -> roll[1] = roll[1] | bit(me) }
#ifdef CALL_THE_ROBOTS_BEFORE_THE_STATIONS
    :: d_step { may_answer(me) && plan[me] == 1 && newest == 1 -> plan_answers = plan_answers | bit(me) }
#else
    :: d_step { may_answer(me) && plan[me] == 1 && newest == 1 && oldest == 1 ->
            plan_answers = plan_answers | bit(me) }
#endif
    :: d_step { runs(me) && plan[me] < newest -> plan[me]++ }
    :: d_step { runs(me) && plan[me] >= oldest -> confirmed = confirmed | bit(me) }

    /* It restarts with any plan that it has had, and first cancels whatever its vehicle has been told. */
    :: atomic { runs(me) && restarts < RESTARTS ->
            restarts++; end_passage();
#ifndef NO_CANCEL_AFTER_A_RESTART
            stage[me] = CANCELLING;
#endif
#ifndef TRUST_THE_PLAN_ON_DISK
            confirmed = confirmed & ~bit(me);
#endif
            do :: plan[me] > 0 -> plan[me]-- :: break od }
#ifdef TOWING
    :: d_step { runs(me) -> off = off | bit(me); on_its_way[me] = 0; base[me] = 0; end_passage() }
#endif

    /* The vehicle, which needs no step of its robot. */
    :: d_step { on_its_way[me] -> on_its_way[me] = 0 }
    :: d_step { on_its_way[me] ->
            base[me] = on_its_way[me]; on_its_way[me] = 0;
            assert(base[me] + base[(me + 1) % ROBOTS] != 3 && base[me] + base[(me + 2) % ROBOTS] != 3);
#ifdef SHOW_FOLLOWING
            assert(!base[0] || !base[1]);
#endif
            }
    :: d_step { base[me] -> base[me] = 0; arrived = (stage[me] == ORDERED -> arrived | bit(me) : arrived) }
    od
}

#define mine (_pid - ROBOTS)
#ifdef GRANT_UNDER_ANY_PLAN
#define same_plan(id) true
#else
#define same_plan(id) (ask_plan[id] == owner_plan[mine])
#endif
#ifdef FOLLOW_BY_ANY_WAY
#define in_the_way(id) (holds[mine] & ~same_way(id) && stage[1 - robot_of(id)] != ORDERED)
#else
#define in_the_way(id) (holds[mine] & ~same_way(id))
#endif

bool freed; /* only for the SHOW options */

inline grant(id) {
    d_step { id < IDS && has(asks, id) && ready && rule[owner_plan[mine]] == OWNER_0 + mine &&
             same_plan(id % IDS) && !in_the_way(id) ->
#ifdef SHOW_A_GRANT_AFTER_AN_EMPTY_DISK
        assert(!owner_restarts || !(grants & ~same_way(id)));
#endif
#ifdef SHOW_A_GRANT_AFTER_A_DEAD_HOLDER
        assert(!freed || !(grants & ~same_way(id)));
#endif
#ifdef SHOW_A_GRANT_WITHOUT_A_SILENT_ROBOT
        assert(!freed || !(grants & ids_of(0) & ~same_way(id)));
#endif
#ifdef SHOW_A_GRANT_BY_A_NEW_OWNER
        assert(mine == 0 || !(grants & ~same_way(id)));
#endif
#ifdef REMEMBER_ONLY_THE_LAST_FOLLOWER
        holds[mine] = 0;
#endif
#ifndef GRANT_BEFORE_THE_ROLL_IS_STORED
        listed[mine] = listed[mine] | bit(robot_of(id));
#endif
        holds[mine] = holds[mine] | bit(id); grants = grants | bit(id) }
}

inline release(id) {
#ifdef ANY_DONE_OF_THE_HOLDER
    d_step { has(holds[mine], id) && dones & ids_of(robot_of(id)) -> holds[mine] = holds[mine] & ~bit(id) }
#elif defined(GRANTS_LAPSE)
    /* The holder has stalled. It notices that at once, and creeps unless it has already decided. */
    d_step { has(holds[mine], id) ->
        holds[mine] = holds[mine] & ~bit(id); grants = grants & ~bit(id) }
#elif defined(FREE_A_REMOVED_ROBOT)
    d_step { has(holds[mine], id) && (has(dones, id) || robot_of(id) == 0) ->
        holds[mine] = holds[mine] & ~bit(id) }
#else
    d_step { has(holds[mine], id) && (has(dones, id) || has(off, robot_of(id))) ->
#ifdef SHOW_A_GRANT_AFTER_A_DEAD_HOLDER
        freed = off || restarts;
#endif
        holds[mine] = holds[mine] & ~bit(id) }
#endif
}

#ifdef STRIKE_OFF_A_HOLDER
#define holds_nothing(r) (ready || has(roll[mine], r))
#elif defined(STRIKE_OFF_AN_UNCALLED_ROBOT)
#define holds_nothing(r) (!(holds[mine] & ids_of(r)))
#else
#define holds_nothing(r) (!(holds[mine] & ids_of(r)) && (ready || has(roll[mine], r)))
#endif
#ifdef CALL_ONLY_THE_PLANS_ROBOTS
#define uncalled (listed[mine] & ~roll[mine] & ~off & in_service(owner_plan[mine]))
#else
#define uncalled (listed[mine] & ~roll[mine] & ~off)
#endif

inline strike_off(r) {
    d_step { has(listed[mine], r) && holds_nothing(r) -> listed[mine] = listed[mine] & ~bit(r) }
}

active [OWNERS] proctype owner() {
    bool ready; /* a roll call that began after its start has been answered by all on its roll */
    byte disk;
    do
    :: grant(0) :: grant(1) :: grant(2) :: grant(3) :: grant(4) :: grant(5)
    :: release(0) :: release(1) :: release(2) :: release(3) :: release(4) :: release(5)
    :: strike_off(0) :: strike_off(1) :: strike_off(2)
    :: d_step { !ready && !uncalled ->
#ifdef SHOW_A_GRANT_WITHOUT_A_SILENT_ROBOT
            freed = owner_restarts && !has(roll[mine], 0) && grants & ids_of(0);
#endif
            ready = true; roll[mine] = ALL }
    :: d_step { owner_plan[mine] < newest -> owner_plan[mine]++ }
    :: atomic { owner_restarts < OWNER_RESTARTS ->
            owner_restarts++; holds[mine] = 0; ready = false;
#ifdef READ_AN_OLD_ROLL
            listed[mine] = disk;
#endif
#ifndef TAKE_OLD_ANSWERS
            roll[mine] = 0;
#endif
#ifdef TRUST_THE_DISK
            holds[mine] = disk; ready = true;
#endif
            do :: owner_plan[mine] > 0 -> owner_plan[mine]-- :: break od }
#ifdef TRUST_THE_DISK
    :: disk = holds[mine] /* a backup */
#endif
#ifdef WAIT_OUT_A_RESTART
    /* So long a time has passed that every message is gone, and every vehicle has driven its base. */
    :: d_step { !ready && !(on_its_way[0] | on_its_way[1] | base[0] | base[1]) -> grants = 0; ready = true }
#endif
#ifdef CALL_ALL_BUT_ONE
    :: d_step { !ready && roll[mine] -> ready = true }
#endif
#ifdef SECOND_COPY
    /* Another computer runs the same station, with a roll call of its own. This is a limit, and no bug. */
    :: d_step { ready -> grants = grants | asks & by_way_1 }
#endif
    od
}

#ifdef SEVERAL_PLANS
active proctype operator() {
    do
    :: d_step { newest == 0 -> newest = 1 }
    :: d_step { oldest < newest -> oldest++ }
#ifdef NO_ROLL_CALL_FOR_A_PLAN
    :: d_step { newest == 1 && oldest == 1 -> newest = 2 }
#else
    :: d_step { newest == 1 && oldest == 1 && answered(plan_answers, 1) -> newest = 2; plan_answers = 0 }
#endif
#ifdef RIVAL_WITHOUT_A_VOTE
    :: d_step { newest == 2 -> newest = 3 }
#endif
    od
}
#endif
