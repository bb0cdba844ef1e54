# Traffic control by default

## The problem

Real vehicles were kept apart only if the plan had `[equipment.traffic]` and `[equipment.scanner]` ([bug 2021](bugs/2021-real-vehicles-touch-and-deadlock.md)). A plan doesn't know that vehicles are real until `skerry plan apply` has seen their files.
So two kinds of site stay unsafe if only that command turns it on: one that an earlier release set up, and one whose operator names the vehicles after the last apply.

## Options

| option | why not |
| --- | --- |
| Only `init` and `plan apply` add the tables. | It leaves both kinds of site as they were. |
| Every site has traffic control, trials included. | A trial would refuse floors, and crawl after each change, for vehicles that have no bodies. |
| A real vehicle gets no work until the plan has the tables. | It is safe, but stops a site for a step that has only one sensible outcome. |
| **Both commands add the tables, and a node adds the same to a plan that lacks them.** | Chosen. |

Nodes derive the same lanes, main axes and owners as the explicit plan would give, so robots that have the later plan and robots that don't yet can share the floor.
A station that has not found the real vehicles runs without traffic control. It then confirms no plan and grants nothing, which costs only speed. The robots then report `traffic_control_not_in_plan`.

On a floor that has no room for lanes, the first version stopped every node at its start, and so took the ledger down. Now only the robots refuse, with the cause and the place.

Such a plan has no traffic key for eject stations. Wrapping one for them in every plan would have changed the radio's key whenever a chute is removed, on every site. They use a random key instead, and still keep rolls, since the wire has keys of its own.

## Other drivers

The first version applied the default to every real vehicle. A driver of the user's own that is only told a goal was then refused at its start, although nothing could be gained: it finds its own way, and takes no speed limits.
So the default follows `Driver.takes_orders`. Such a driver is still refused on a floor that it would share with vehicles under traffic control.

## Stand-ins

A plan with scanners used to stop a stand-in at its start, since it takes no orders. It now runs with no pilot, and only answers roll calls, or a trial's crawl would never end.
A pilot for stand-ins was not built: they all start on a few cells, and would wait for each other's beacons.

## What is left

The default data sheet is a guess. A factsheet that contradicts it gets the vehicle refused, but a vehicle with no factsheet is taken to fit.
If the apply that turns traffic control on also changes the floor, no crawl separates the two plans.
