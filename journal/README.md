# The journal
One entry for each design decision: the problem, the options with their measured numbers, the choice, and the wrong guesses.
Figures are as they were when the entry was written; [the results](../docs/results.md) have the final ones.
Most entries use names that have since changed, and [94](94-one-vocabulary.md) translates them.

[bugs/](bugs/README.md) has one entry for each bug that was found after commit 17072dd.

**The auction**
- [01](01-research.md) What we read about CBBA and its variants, and what we took from it.
- [02](02-baseline.md) The textbook baseline's figures, as they are.
- [03](03-the-beat.md) Leases without clocks: the beat.
- [04](04-consensus-as-a-merge.md) Consensus as a merge: one register for each place on a belt.
- [05](05-gossip.md) Gossip: getting 300 claims to 640 nodes within a second.
- [05a](05a-the-roll.md) The roll: one bit renews all of a robot's claims.
- [06](06-staging.md) Robots that are there before the parcel.
- [06a](06a-old-news.md) Old news: halving the wait in a hall in pieces, at a price.
- [07](07-what-each-is-worth.md) What each mechanism is worth, other ground, and the first full set of runs.
- [08](08-final-figures.md) The first version's final figures, and the soak.
- [08a](08a-second-figures.md) The figures on the real floor, in storms and at scale, with every miss.
- [09](09-two-speeds.md) Gossip at two speeds, with effort only where links are weak.
- [09a](09a-storms.md) Storms: admission control, and a stall that was not the protocol's.
- [09b](09b-bursts.md) Bursts: 300 parcels at one instant.
- [09c](09c-allocation-within-a-second.md) Allocation within a second, on a moving fleet and shared air.
- [09d](09d-a-flood.md) A flood on a machine that is short of processors, and how to tell it from a burst.
- [160](160-bids-ahead.md) Bids ahead, and a lease that rides on hellos.
- [161](161-which-waits-pay.md) Which waits pay, and a flood again.
- [162](162-places-in-a-line.md) Naming solid robots by their places in the line.
- [168](168-gossip-on-flat-state.md) Gossip on flat state.
- [169](169-the-last-two-percent.md) The last 2% of nodes, and which of gossip's waits pay.
- [250](250-what-a-cold-step-costs.md) What a cold step costs.
- [251](251-backlogs-take-turns.md) A tally of floods, backlogs that take turns, and the last robots of a burst.
- [170](170-spreading-a-radio-key.md) A new radio key: both for a minute, or a clean break.
- [360](360-crowds-anywhere.md) A crowd is known by what a robot meets.
- [361](361-catching-up-in-a-crowd.md) A restarted robot in a busy crowd.
- [2580](2580-waves.md) Waves from a root, so that wake-ups don't grow with the site.
- [2581](2581-what-a-robot-still-costs.md) What a robot still costs, and why a step is no cheaper.
- [2920](2920-three-seasons-whole.md) Three seasons whole: the disk's turns, the root's share of the air, and strain.
- [3121](3121-a-rush-between-waves.md) A rush between waves, and strain in a burst.

**Rebalancing and charging**
- [64](64-intents.md) Intents that stand until they are due.
- [65](65-scarcity.md) Why a tight fleet was short-sighted, and a weight for each station.
- [66](66-charging.md) Chargers as the fleet's reserve.
- [67](67-claims-kept.md) Who is named for a parcel, two seconds before it leaves.
- [68](68-low-batteries.md) A fleet that keeps working on low batteries.
- [212](212-where-the-long-waits-come-from.md) Where the long waits at peak come from.
- [213](213-holding-the-fleets-charge.md) Holding the fleet's charge, and a guard that counts the line.
- [214](214-standing-by.md) Capable robots stand by.
- [241](241-stations-advise.md) Stations advise robots of chains and swaps.
- [2620](2620-fewer-records-and-adverts.md) Fewer records for a parcel, why the reach of adverts stays, and what did not shorten the belt wait.
- [3350](3350-belt-waits-with-solid-robots.md) Where solid robots' belt waits came from.
- [3351](3351-rates-and-settings.md) Learning the spread of rates, and rebalancing's settings.

**The stations**
- [10](10-ledger.md) A ledger with no leader and no log.
- [2101](2101-a-ledger-names-its-keepers.md) A ledger names its keepers, and its owner always waits for them.
- [11](11-outcomes.md) Outcomes that stay true when the eject station forgets.
- [12](12-dock-and-wire.md) Fresh messages without clocks, and a dock that doesn't idle.
- [13](13-exploration.md) Exploring the protocol exhaustively, twice.
- [14](14-last-failures.md) The fuzzer's last failures: each one seed in thousands.
- [15](15-furlough.md) Restarting beside a dead mirror: built, and taken out.
- [16](16-generations.md) Generations: one mechanism for restarts, retirements and moves.
- [17](17-how-many-replicas.md) Six replicas, of which four commit.
- [18](18-checking-generations.md) Checking generations: a second model, ordeals, and planted bugs.
- [19](19-quorums-do-not-shrink.md) Quorums do not shrink: old disks on a changed site, and retirement across a cut.
- [100](100-one-side-decides.md) Only one side ever decides a task: volumes in place of forks.
- [105](105-tombstones.md) Forgetting leaves a trace: tombstones, and 410 for a gap in the stream.
- [106](106-unused-input.md) No part of a request is ignored.
- [107](107-permits-and-silent-grants.md) Mirrors show no permit, and a retirement amid silence gets 503.
- [121](121-no-outcome-on-a-robots-word.md) `carrier_lost` never rests on a robot's word.
- [122](122-a-change-during-a-lift.md) A change during a lift gets 409 at once.
- [123](123-drains-and-halts.md) Drained and halted robots.
- [151](151-what-can-still-be-untrue.md) What can still be untrue, and why.
- [153](153-the-logic-never-waits-for-the-disk.md) The logic never waits for the disk.
- [154](154-the-last-wrong-answers-of-write-offs.md) The last wrong answers of write-offs.
- [226](226-a-quorum-on-a-lossy-wire.md) A quorum of closed copies on a lossy wire, and six traced seeds.
- [280](280-evacuation.md) Evacuating a silent station.
- [281](281-mirrors-stream.md) Mirrors stream a dead station's outcomes.
- [282](282-races-and-batches.md) Racing reads, and batches.
- [436](436-the-causes-of-bug-664.md) The causes of bug 664.
- [460](460-a-carriers-lease.md) A carrier's lease.
- [2600](2600-order-by-slack.md) Ordering parcels by slack, and warning of those at risk.

**Sorting to chutes**
- [184](184-one-chute-holds-permits.md) Changing chutes and late redirects: one chute holds permits at a time.
- [185](185-news-of-full-chutes.md) News of full chutes: pushed to stations, and not sent to robots.
- [192](192-first-in-first-out-belts.md) First-in, first-out belts, and a belt that remembers its diversions.
- [2140](2140-a-blind-stand-stops.md) A stand that can't identify its parcels stops until a person names its head.
- [2160](2160-stand-ins-and-real-hardware.md) Stations learn that their site is real, and then refuse stand-ins.
- [193](193-requirements-at-the-dock.md) Requirements at the dock.
- [194](194-sort-plans-and-the-chutes-button.md) Sort plans, and a chute's button.
- [215](215-choosing-a-chute.md) Choosing a chute.
- [221](221-breaking-the-new-work.md) Trying to break write-offs, write-behind disks and chutes.
- [225](225-rounds-of-permits.md) Rounds of permits.
- [240](240-carriers-that-are-kept.md) Carriers that charge, crowds at full chutes, and docks that load nothing.
- [370](370-crowds-at-full-chutes.md) Crowds at full chutes.
- [2821](2821-a-robots-tour.md) A robot's tour, and the supply of robots that take several parcels.
- [2840](2840-filling-robots.md) Filling robots that carry several parcels, and waiting for their tours.
- [3352](3352-slow-deliveries-with-tours.md) The slowest deliveries with two load positions.

**The floor**
- [125](125-a-directed-floor.md) One-way aisles, and distances that name their direction.
- [126](126-a-local-layout.md) Lanes, bays and blocks from nothing but a cell's surroundings.
- [127](127-guidance.md) Guidance, which no local rule could replace.
- [130](130-holds.md) A world with solid robots: holds, sight and towing.
- [2220](2220-a-vehicle-with-only-a-scanner.md) A vehicle that has only a scanner, and finding its contacts.
- [2200](2200-an-honest-world.md) An honest world: a pick gets the parcel that is there, and a person tends the stands.
- [2410](2410-a-campaign-after-the-fixes.md) A campaign after the fixes of wrong answers, and the two bugs that it found.
- [131](131-judging-gridlock.md) Judging gridlock from the history.
- [140](140-each-robot-routes-itself.md) Each robot routes itself.
- [141](141-blocks-by-sight.md) Doors and dead ends, with a sight of one cell.
- [204](204-right-of-way-by-depth.md) Right of way by depth, and turns at a dead end.
- [205](205-thinning-out-crowds.md) Crowds at bottlenecks have to thin out early.
- [206](206-where-a-trip-loses-time.md) Where a solid robot's trip loses time.
- [230](230-leaving-jams-one-way.md) Robots leave a jam towards open floor.
- [231](231-fewer-turns.md) A turn costs the robots behind as well.
- [300](300-a-graph-of-cells.md) LIF layouts as a graph of cells.
- [2240](2240-grants-at-crossings.md) Grants at crossings: a protocol that rests on no timeout and no disk.
- [2241](2241-excusing-silent-robots.md) Licences, which excuse silent robots from an owner's roll call.
- [2242](2242-the-safe-speeds.md) The safe speeds of vehicles that have only a scanner.
- [2520](2520-lanes-and-lights.md) Strict lanes, and lights by the clock at passages that are used both ways.
- [2500](2500-the-pilot.md) The pilot: orders that keep vehicles with scanners apart.
- [2660](2660-the-pilots-orders-in-vda-5050.md) The pilot's orders in VDA 5050.
- [2860](2860-traffic-control-by-default.md) Traffic control by default.
- [2861](2861-load-positions-in-vda-5050.md) Load positions in VDA 5050.
- [2862](2862-who-creeps-on-tracks.md) Who creeps on tracks, and what the racetrack can deliver.
- [2540](2540-an-owners-roll.md) An owner's roll, in place of licences.
- [2541](2541-carrying-the-grants.md) How beacons, requests and grants travel.
- [2880](2880-where-vehicles-wait-on-tracks.md) Where vehicles with scanners wait on tracks.
- [2881](2881-where-scanners-lose-time.md) Where vehicles with scanners lose time on a grid.
- [3250](3250-overload-and-lights.md) An overloaded floor, and robots that ran red lights.
- [3300](3300-waits-for-good-on-tracks.md) Why vehicles with scanners waited for good on tracks.
- [3301](3301-scanners-against-ghosts.md) Vehicles with scanners against ghosts, and what the fuzzer still finds.

**The test world**
- [20](20-links.md) Links that any shard can work out for itself.
- [21](21-physics.md) Physics as a stream of facts.
- [22](22-virtual-time.md) The same nodes on virtual time.
- [23](23-fuzzer.md) The fuzzer, and what it found.
- [24](24-bodies.md) Bodies and batteries in a world that still doesn't tick.
- [25](25-a-line-that-nobody-sees.md) Berths with a swap time: a line that nobody sees.
- [27](27-shared-air.md) Shared air: one model for both drivers, checked against ns-3.
- [28](28-a-cheaper-emulator.md) A cheaper link emulator, and what a wake-up costs.
- [29](29-background-frames.md) Frames that wake nobody, and the gap between wake-ups.
- [2560](2560-a-test-bed-for-three-seasons.md) A test bed for 3,300 solid robots on one machine.
- [176](176-a-cheaper-simulator.md) A cheaper simulator, and why it is not ten times cheaper.

**The checker**
- [30](30-history.md) Recording a run.
- [31](31-checker.md) Checking agreement exactly, and fast.
- [2350](2350-checking-the-changed-tests.md) Checking the tests that 0.5.0 changed.
- [32](32-live-floor.md) A live floor that only reads the history.
- [33](33-excuses.md) An excuse has to hold when the decision was made.
- [34](34-best-claim.md) Does the best claim win a merge? Not always, until a robot said its bid again.
- [35](35-packed-views.md) Views: cheap to record, packed at rest, judged in parallel.
- [198](198-judging-the-right-chute.md) Judging the right chute.
- [199](199-fuzzing-changes-of-route.md) Fuzzing changes of route, and what that found.

**A real site**
- [40](40-the-shell.md) The shell round a node, and what it costs.
- [41](41-the-api.md) The HTTP API, and what its tests found.
- [42](42-hardware.md) A site with no emulator, and a third party's vehicle.
- [43](43-the-site-plan.md) A site plan that is recorded, not computed.
- [44](44-spreading-a-plan.md) How a plan reaches 600 robots.
- [45](45-a-second-copy.md) A second live copy of a node.
- [46](46-the-fuzzers-operator.md) The fuzzer plays an operator, and a test plays a day.
- [47](47-vehicle-battery.md) A real vehicle's battery.
- [48](48-a-plan-adopted-in-place.md) A plan is adopted in place, with no restart.
- [49](49-one-check-for-every-change.md) One check and one vote for every change of the plan.
- [110](110-one-transfer-path.md) One transfer path for a site and the test bed, and what it costs.
- [2640](2640-numbered-loadings.md) Numbered loadings, and one way back.
- [2641](2641-one-table-for-transfers.md) One table for transfers, and the special cases that had to stay.
- [2800](2800-several-load-positions.md) Several load positions on a vehicle, and a drop from the wrong one.
- [111](111-a-finished-lift-is-final.md) A finished lift is never ordered again.
- [270](270-zones.md) Zones, and what spreading a ledger costs.
- [271](271-mirrors-without-belts.md) Mirrors without belts.
- [272](272-stations-pass-a-plan-on.md) Stations pass a plan on.

**Real processes**
- [50](50-emulator.md) The link emulator: a mast, shards, and plain Python.
- [51](51-forking.md) Starting 940 processes, and telling the truth about when they stop.
- [52](52-machines.md) Several machines, none of them special.
- [53](53-growth.md) From 600 to 3,600 robots, and what would break at 10,000.
- [54](54-bounds.md) Bounds, and why memory crept.
- [55](55-a-machines-share.md) A world server whose work grows with its machine's share.
- [56](56-sixteen-halls.md) Sixteen halls on 32 machines, six halls, and machines that fail.
- [57](57-idle-costs.md) What a run costs besides the radio.
- [177](177-overload.md) Overload costs time: why stations stopped saving, and runs had no report.
- [228](228-figures-with-chutes.md) Figures with chutes and bids ahead.
- [331](331-season-and-stations-in-real-time.md) Peak season and the stations in real time.
- [229](229-why-stations-stop-saving.md) Why stations stop saving when processors are short.
- [2340](2340-where-the-time-goes.md) Where the time goes in peak season, with each phase beside its limit.
- [3120](3120-promise-8-in-an-overload.md) Promise 8 in an overload, and catching up afterwards.
- [3122](3122-the-figures-of-0.5.0.md) The figures of 0.5.0 as real processes.
- [3160](3160-sixteen-halls-again.md) Sixteen halls, since gossip has had waves.
- [3161](3161-a-floor-machine.md) Solid robots on several machines.

**The yardsticks**
- [60](60-fair-baseline.md) What the textbook algorithm needed to be a fair baseline.
- [61](61-central.md) The all-knowing dispatcher.
- [62](62-central-charges.md) Central on the real floor: a price for charging.
- [63](63-sizing-hallbrook.md) How many robots, berths and chargers Hallbrook needs.
- [98](98-figures-of-the-third-round.md) The figures after the third round, with every miss.
- [150](150-what-the-sites-path-costs.md) What it costs to test the system that a site runs, and the commit to compare with.
- [480](480-what-the-fixes-cost.md) What a round of bug fixes cost in time and processors.
- [481](481-what-the-later-fixes-cost.md) What the later bug fixes cost, with solid robots too.
- [1702](1702-the-scenarios-after-the-fixes.md) The shipped scenarios after the bug fixes, and their cost against 0.3.0.
- [1910](1910-what-the-fixes-cost-since-0.3.0.md) What all the fixes cost since 0.3.0, at peak and in a burst.
- [1860](1860-four-seeds-with-open-tasks.md) Why four fuzz seeds leave tasks open at their usual end.
- [1944](1944-the-failed-seeds-of-the-last-campaigns.md) The failed seeds of the last campaigns, each with its bug.

**Seeing a site**
- [340](340-the-archive.md) An archive that is only a client.
- [416](416-breaking-the-archive.md) Breaking the archive.
- [417](417-a-trace-in-under-a-second.md) A trace in under a second.
- [80](80-robot-status.md) Telling dead robots from quiet ones, in a few bytes a second.
- [81](81-the-console.md) A console that is only a client, and one page for sites and runs.
- [82](82-one-stream.md) One stream of outcomes from many ledgers, and metrics with no centre.
- [83](83-for-researchers.md) Installing, plugins, recorded arrivals and foreign maps.

**Tasks and keys**
- [70](70-a-task-is-not-its-barcode.md) A task is not its barcode.
- [71](71-pruning-by-outcome.md) Pruning in the order of outcomes.
- [72](72-silent-eject-stations.md) Eject stations that are dead, keep restarting, or forget.
- [73](73-keys.md) A key for each node, and tokens with roles.
- [74](74-twenty-thousand-seeds.md) Twenty thousand fuzz seeds after the rewrite, and what they found.
- [75](75-late-requests.md) Requests that arrive after their client gave them up.
- [76](76-a-split-costs-time.md) A split of the wire costs time, and no parcel.
- [77](77-needless-refusals.md) The needless 503s: three causes in the system and one in the checker, and what 50,000 seeds left open.
- [78](78-tasks-still-open.md) Fuzz seeds that end with tasks open: a fair comparison with central, two mends, and what is left.

**The audit**
- [90](90-audit.md) The promises, checked from outside.
- [91](91-auditing-the-rewrite.md) The rewritten system, audited at full size and by a careless operator.
- [92](92-review.md) A review by reading: five bugs, and the checks that had become more lenient.
- [93](93-auditing-late-requests-and-changes.md) Late requests, old disks and an operator who is cut off, audited on real sites.
- [99](99-auditing-the-bug-fixes.md) The audits of the bug fixes, and what the fixes cost.
- [145](145-checking-the-changed-tests.md) Checking that the changed tests are as strict as before.
- [224](224-checking-the-checks-of-chutes.md) The same after chutes came: five excuses that were too wide, and a bug behind one.
- [330](330-checking-the-checks-of-stations-and-hardware.md) The same after zones, drivers and graphs came: two bounds that were too wide, and two bugs that were not gone.
- [146](146-auditing-the-answers.md) Auditing what is new in 0.3.0.
- [220](220-auditing-the-chutes.md) Auditing chutes, belts and write-behind disks.
- [320](320-auditing-the-stations.md) Auditing evacuations, followers, batches and zones.
- [2320](2320-auditing-true-outcomes.md) Auditing true outcomes, with parcels that have places.
- [2710](2710-auditing-cutoffs-and-new-transfers.md) Auditing cutoffs, bystanders of a fault, and the rewritten transfers.
- [2980](2980-auditing-bundles-and-pauses.md) Auditing several load positions, pauses and dispatches.
- [2780](2780-a-second-reading-of-changed-tests.md) A second reading of the tests that changed, and what was put back.
- [147](147-breaking-the-stations.md) Trying to break tombstones, write-offs, growth and upgrades.
- [148](148-breaking-the-docks-and-the-floor.md) Trying to break the docks and the floor.
- [149](149-fuzzing-the-new-answers.md) 4,150 fresh fuzz seeds against write-offs, pruning and transfers.
- [3451](3451-auditing-vehicles-with-bodies.md) Auditing vehicles with bodies, and the last audit of 0.5.0.
- [3480](3480-trying-to-break-the-last-changes.md) Trying to break the last changes before 0.5.0.
- [3520](3520-a-second-reading-of-changed-tests.md) A second reading of the tests that changed since a32d9c24.
- [3521](3521-tracing-the-last-campaigns.md) Tracing the seeds that the last campaigns failed.

**Releases and small sites**
- [135](135-one-migration.md) One migration, and the end of the first release's protocols.
- [136](136-small-sites-are-safe-by-default.md) Small sites are safe by default.
- [137](137-the-room-in-format-3.md) The room in format 3, and how a field is added.
- [2390](2390-upgrades-without-a-stop.md) Upgrades without a stop, and with a way back.
- [470](470-taking-over-refused-work.md) Taking over the work that CI refused.

**The code**
- [94](94-one-vocabulary.md) One vocabulary and two packages, with a table of old and new names.
- [95](95-untangling-the-stations.md) Untangling the stations' logic, with the same histories.
- [96](96-one-http-stack.md) One HTTP stack, one schema, and a small install.
- [97](97-a-compiled-step.md) A compiled step, a filter in the kernel, and the emulator's stall.
- [115](115-one-way-to-build-a-node.md) One way to build a node, on a site and in the test bed.
- [120](120-explicit-states-in-loading-and-robot.md) Explicit states in the handover and the robot.
- [152](152-ci-side-by-side.md) CI side by side.
- [290](290-one-supervisor.md) One supervisor for VDA 5050 vehicles, and routes that are released bit by bit.
- [291](291-vehicles-that-forget.md) Lifts of vehicles that forget their orders.
- [310](310-drivers-by-name.md) Drivers by name, and Modbus.
- [2280](2280-node-labels.md) The hub's own labels for nodes.
- [2430](2430-one-alarm-for-one-fault.md) One alarm for one fault.
- [2281](2281-commissioning.md) Inventories, bundles and `skerry up SITE`.
- [311](311-costs-that-grew-with-rows.md) Costs that grew with a ledger's rows, and the wear of a disk.
- [2120](2120-a-disk-notices-its-restore.md) A disk notices its restore, and a client's stamp bears witness.
- [2370](2370-breaking-the-records.md) Trying to break restores, keepers and the archive.
- [312](312-real-power-losses.md) What real power losses did to a site under load.
- [260](260-waits-follow-the-round-trip.md) The ledger's waits follow the round trip.
- [2681](2681-what-a-lightly-loaded-station-does.md) What a lightly loaded station does, and the turns that it no longer takes.
- [2720](2720-did-the-changes-add-up.md) Did the changes of 0.5.0 add up?
- [2900](2900-backing-out-and-feeding-a-bay.md) Merges, backing out of a jam, heeding lights sooner, and why a faster bay did not shorten belt waits.
- [2960](2960-sizing-a-fleet.md) Sizing a fleet.
- [261](261-an-emulator-that-falls-behind.md) Why season.toml broke promises 3 and 4.
- [262](262-six-halls-on-one-machine.md) Six halls on one machine.
- [325](325-breaking-drivers-and-sensors.md) Trying to break drivers, sensors and evacuation.
- [3050](3050-checking-the-changed-tests.md) Were any tests or promises eased?
- [2300](2300-breaking-the-stands.md) Trying to break blind stands, stand-ins and the VDA 5050 driver.
- [2940](2940-fleet-control.md) Fleet control: an order is a service state, and a pause is a halt.
- [2941](2941-status-on-4320-nodes.md) `skerry status` and the console on 4,320 nodes.
- [3000](3000-breaking-bundles-and-pauses.md) Trying to break bundles, pauses, the upgrade and `skerry size`.
- [3100](3100-a-manual-by-the-readers-job.md) A manual by the reader's job.
- [3400](3400-a-short-make-test-and-a-shorter-ci.md) A short `make test`, and a shorter CI.

**Mending what testers found in 0.5.0**
- [4300](4300-a-delivery-needs-a-sound-history.md) A delivery needs a sound history.
- [4301](4301-identity-is-declared.md) A parcel's identity is declared.
- [4302](4302-mishaps-on-the-fuzzers-decks.md) Mishaps on the fuzzer's decks.
- [4320](4320-what-a-stand-needs.md) What a stand needs.
- [4342](4342-an-empty-disk-proves-nothing.md) An empty disk proves nothing.
- [4360](4360-turns-and-creeps-for-any-body.md) Turns and creeps for any body that the manual allows.
- [4380](4380-safe-defaults.md) Safe defaults.
- [4381](4381-revocations-only-grow.md) Revocations only grow.
- [4400](4400-scarce-processors-in-the-simulator.md) Scarce processors in the simulator.
- [4410](4410-one-place-holds-messages-against-the-factsheet.md) One place holds each message against the factsheet.
- [4430](4430-one-call-of-the-fleet.md) One call of the fleet, when the rolls are lost.
- [4450](4450-one-rule-for-a-blocked-chute.md) One rule for a chute that can't take parcels.

**Limits, and the belt wait**
- [4500](4500-stations-sleep-through-transfers.md) Stations sleep through transfers, and wait for late robots.
- [4520](4520-a-late-fleet-is-told-less.md) A late fleet is told less.
- [4550](4550-a-late-wave-is-no-flood.md) A late wave is no flood.
- [4581](4581-less-to-do-for-a-station.md) Less to do for a station.
- [4582](4582-a-late-ledger.md) What a late ledger costs.
- [4610](4610-less-for-a-robot-to-do.md) Less for a robot to do.
- [4640](4640-passing-a-stopped-robot.md) Passing a robot that has stopped in a belt's line.
- [4660](4660-joining-a-line.md) Getting robots into the belts' lines sooner.
- [4710](4710-where-the-time-goes.md) Where the time goes in three-seasons.

**The rules in full, which the manual only sums up**
- [3101](3101-the-ledger-in-full.md) The ledger in full.
- [3102](3102-every-bound.md) Every bound.
- [3103](3103-the-checkers-excuses.md) The checker's excuses.
- [3104](3104-the-plan-in-full.md) The plan in full.
- [3105](3105-the-auction-in-full.md) The auction in full.
- [3106](3106-transfers-and-vehicles-in-full.md) Transfers and vehicles in full.
- [3107](3107-the-rules-of-the-road-in-full.md) The rules of the road in full.
- [3108](3108-attacks-in-full.md) Attacks in full.
- [3109](3109-the-test-bed-in-full.md) The test bed in full.
- [3110](3110-earlier-figures.md) Earlier figures.
- [3111](3111-the-apis-corners.md) The API's corners.
- [3112](3112-all-that-no-node-can-know.md) All that no node can know.
