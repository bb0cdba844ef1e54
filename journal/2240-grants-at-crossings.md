# Grants at crossings: a protocol that rests on no timeout and no disk

This design has a checked model, `tests/grants/grants.pml`, and its two state machines are in `grants/`.
[Entry 2540](2540-an-owners-roll.md) has since narrowed whom an owner calls, and [entry 2541](2541-carrying-the-grants.md) says how the messages travel and how plans change.

## The problem

A real vehicle has no holds. It drives the *base* that has been released to it, and stops for what its scanner sees straight ahead.
A study found that such vehicles never touch if each *creeps* into a crossing, unless it has the cell's *main axis* or a *grant* from the crossing's *owner*, a station.
On Hallbrook, grants raised deliveries from 10,580 to 12,760 an hour, and on the sorter from 13,050 to 18,650.
But the study's owners shared one table that never failed, all robots had one plan, and no order was sent late.

## The lemma that the model assumes

A vehicle enters a cell by a *way*, which is the move from the cell before. For two vehicles that enter one cell:

| one | the other | safe? | why |
| --- | --- | --- | --- |
| any speed | any speed, by the same way | yes | The one behind has the other in its protective field. |
| creeps | any speed, by another way | yes | The creeper is in the other's field for longer than a stop takes, before it reaches the other's path. If the other gets there first, the creeper sees it in time. |
| creeps | creeps | yes | This is a case of the row above. They may block each other, and one then backs up. |
| full speed | full speed, by another way | **no** | Neither sees round the corner. |

[Entry 2242](2242-the-safe-speeds.md) gives the speeds for which this holds. Vehicles that can meet head on have a limit of their own, which the plan gives and no grant lifts.
A vehicle that has reported the cell's middle has *passed*: it is in the field of every way in, and that order can't bring it into the cell again.
So the model needs no positions. **Its invariant is that all vehicles with an order to enter one cell at full speed come by one way.**
A grant is thus no lock on the cell. It is only leave to omit the creep, and anybody may creep at any time.

The model also assumes these things:

1. Orders and cancels reach a vehicle in the order in which they were sent, or never, also across a restart of its robot. The vehicle confirms a cancel by its id, once it stands.
2. A station, or a vehicle's robot, runs in one process at a time. Two live copies of an owner would both grant (`SECOND_COPY`). So a replacement whose predecessor may still run needs a plan that moves its crossings.
3. An induct station that has confirmed its plan [with its witnesses](../docs/plan.md#a-plan-is-confirmed-at-each-start) holds none older than one that all induct stations have had.
4. Random numbers of 64 bits don't repeat.

## The protocol

**Nothing is stored.** An owner can't tell a kept disk from an old one, so every restart is treated as a start on an empty disk.

### Messages

| message | from, to | fields | bytes |
| --- | --- | --- | --- |
| `Ask` | robot, owner | number, cell, way | 8 + 4 + 1 |
| `Grant` | owner, robot | robot, number, cell | 2 + 8 + 4 |
| `Done` | robot, owner | number, cell | 8 + 4 |
| `Call` | a station, all robots | plan, station, nonce, and the last few robots that are missing | 8 + 2 + 8, and up to 16 |
| `Present` | robot, that station | station, nonce | 2 + 8 |
| `which_plan`, `ThisPlan` | robot, an induct station, and back | nonce; nonce and plan | 8; 8 + 8 |

A robot numbers its requests upwards from a random number that it draws at each start. Its messages ride in its beacon, which also has 8 bytes of its plan's hash.
With at most four of `Ask`, four of `Done` and two of `Present`, that is 128 bytes if they are packed tightly, and about 46 for a robot that drives across open floor.
Any station that hears a message passes it on by wire, and docks carry them too. Every message may be lost, late or repeated, so relays keep no state and need no rules.

### The robot

A *passage* is one entry into a cell at full speed, whether by a grant or along a main axis.

| state | left by | to |
| --- | --- | --- |
| asked | a `Grant` with this number | granted |
| asked, granted | a new route, or the choice to creep | over |
| granted | the order, which is marked before it is sent | ordered |
| ordered | the vehicle's report of the cell's middle, for this order | over |
| ordered | the vehicle's confirmation of a cancel that was sent after the order | over |

- A passage along a main axis begins as granted. One that is over never opens again, so a second try has a new number.
- The robot says `Done` when a request is over, **and in answer to any `Grant` whose number is not open.** So it needs no memory of old requests, or of earlier starts.
- After a start it cancels whatever its vehicle has been told. Until the vehicle confirms that, it says no `Done` and no `Present`, and begins no passage.
- After a start it also creeps into every cell, and says no `Present`, until an induct station has answered its `which_plan` with the plan that it holds.

### The owner

For each crossing it holds the grants that are not yet done, and the requests that wait. It ignores an `Ask` under another plan than its own.

- It grants a request if all the crossing's open grants have that request's way. Each follower has a grant of its own.
- A grant ends only by a `Done` with its robot and number, or when a person has stated that the robot is switched off for good and its vehicle is off the floor.
- It repeats a `Grant` that stays open. That asks the holder whether it is done, and it also clears a grant that a late `Ask` has caused.
- It keeps its grants when it adopts a plan.
- It grants in the order of asking, so a stream of followers ends when another way waits. Timers decide only when a request loses its place, and when to repeat.

### The roll call

A station calls with a fresh nonce. A robot answers once it holds the caller's plan, and every passage that was open when it heard the call is over. It may begin others meanwhile.
The call is complete when every robot in service has answered, or is off by a person's word. This is the grace period of read-copy-update.

**An owner grants nothing after a start until a roll call that began after that start is complete.** Every grant of its earlier lives was for a request that was open when the call came, or over already.
So all of them are over, and the owner needn't learn what they were.
One call can serve many owners: each sends a nonce of its own to a caller, which returns it when a call that it began afterwards is complete. After a power cut, 340 owners then need one or two calls, and not 340.
The model has each owner call for itself.

### Plans

A plan gives *rights*: a cell's main axis, a crossing's owner, a lane's speed, and a robot's leave to ask. **A plan may take any right away at once. It may add one only if the plan before it has no rival right, and that plan's roll call is complete.**
So a crossing changes its owner or its axis through a plan in which everybody creeps there, and a new robot asks only from the second plan that has it.

1. Every induct station in service takes the plan between.
2. Only then does its roll call begin.
3. The plan that adds the rights is chosen by the stations' vote, which no `--accept` may replace. A plan that joins rivals has everybody creep wherever they differ.

## The two hard questions

**How does an owner with an old or empty disk ever grant again?** By its roll call. Until that is complete everybody creeps at its crossings, and `skerry status` must name the robots that have not answered.
A robot with no radio answers at a dock. One that is dead answers once it is restarted, or a person states that it is off.

**How is a dead holder's crossing freed?** Robots that come by the holder's way are still granted, and the others creep. The repeated `Grant` reaches the robot after its restart, and it says `Done`.
If it never returns, a person's word frees the crossing. Its removal from the plan does not, since a removed robot that is cut off drives on (`FREE_A_REMOVED_ROBOT`).

## What failed

Each row is a bug that is planted in the model. `tests/grants/test_grants_model.py` has these and the others, 24 in all, and the model finds a contact for each.

| remedy | how it fails |
| --- | --- |
| Grants lapse, and a holder creeps after any stall (`GRANTS_LAPSE`). | The holder stalls after its check, or its order is on its way, or its vehicle waits behind another with the base released. With grants that never lapse, the rule about stalls is not needed either. |
| A restarted owner waits until every message is gone and every vehicle has driven its base (`WAIT_OUT_A_RESTART`). | A holder has paused between deciding and ordering. |
| The owner stores its grants (`TRUST_THE_DISK`). | The disk is a backup. |
| A plan in which everybody creeps, which every robot has acknowledged, and no more (`TRUST_THE_PLAN_ON_DISK`). | A robot that has acknowledged it restarts with an old disk, and drives along the old axis. |
| The same, acknowledged as soon as it is adopted (`ANSWER_WHILE_A_PASSAGE_IS_OPEN`). | The vehicle still has an order from the old plan. |
| Robots confirm their plan, but stations and robots are called at once (`CALL_THE_ROBOTS_BEFORE_THE_STATIONS`). | A robot answers, restarts with an old disk, and has that confirmed by a station that is still behind. |
| A new robot is granted at once (`GRANT_TO_A_NEW_ROBOT`). | The owner restarts with the plan before, whose roll call doesn't wait for that robot. |
| A robot may follow any holder that has been told to leave (`FOLLOW_BY_ANY_WAY`). | The holder is held up, and both then come at full speed. |
| A request is over when the vehicle has no base (`END_WHEN_THE_VEHICLE_HAS_NO_BASE`). | The order arrives afterwards. |

So the first two remedies that were proposed, creeping after a stall and a plan between, do not suffice. The third, that it works without radios on the eject stations, holds: radios only decide which cells have an owner.

## What it costs, and the options that were left

- **One silent robot keeps every owner that restarts from granting.** After a power cut that is the whole site, until the robot is started or declared off. This has not been measured, and it is worse than having no grants, since both axes creep.
- **A restarted robot creeps into every cell until it hears an induct station,** by radio, through a relay or at a dock. With no radio that is its whole first trip.

[Licences](2241-excusing-silent-robots.md) remove most of the first wait. Two other designs were not modelled.

- *A quorum of stations remembers which robots an owner has granted to.* The roll call then needs only those. It costs a quorum's synced write whenever a robot comes into an owner's area.
- *A sweep,* as after the reset of a railway's axle counter. A robot that has driven a way in from end to end proves that no older holder stands on it. It needs no person, but a way that no route uses is never cleared, and a vehicle that is put back by hand defeats it.

## The model

A message is a bit that stays set, so one state stands for every loss, delay, repeat and relay. The runs without a bug have up to three robots, two requests each, two restarts of each kind, two owners and three plans, though not all at once.
The largest has 2.8 million states. A first version that chose the change of rule inside one run did not end in a minute, so each change is now a run of its own.
The model checks safety. Of progress it shows only that some good endings can be reached.

`tests/grants/test_any_faults.py` runs the real `Holder` and `Owner` under the same faults, at random, with two crossings and many passages at once. After each run the faults end, and each way must be granted again.
Single random steps seldom reached a contact: of eight planted bugs, two showed in none of 600 runs. With a step that takes a whole passage at once, seven show in 2 to 43% of the runs. The eighth, which believes a vehicle's report from before the restart, has a story instead.
