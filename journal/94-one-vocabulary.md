# One vocabulary, and two packages

## The problem
The code had grown by half, and had a second vocabulary of metaphors. A review of 13cb8e3 found that 64 of its 304 modules had names that an engineer of the field could not guess
(`lookout`, `nursery`, `annals`, `pocket`), and that 53 class names were defined more than once. One idea was a *life* on 179 lines and an *incarnation* on 48.
The product shared a package with its test bed, so a robot's install took 386 MB, of which it never imported 244.

We had thought that a short, vivid word for each part would make the code easier to remember. It did so only for those who had chosen the words.

## The choice
Use the warehouse's word, else the textbook's, and give each word one meaning. [The glossary](../docs/glossary.md) has them. What a site deploys is `skerry`, and the rest is `skerry_testbed`.

| way | why, or why not |
| --- | --- |
| a folder at a time, by hand | Not tried. Both vocabularies would live on meanwhile, and every branch in flight would conflict again and again. |
| a glossary, and no renames | Not tried. A reader would have to translate every line. |
| **one script, run once** | Its tables can be reviewed in place of the diff, and it can be run on any commit, so a branch can be carried over. |

Commit 77ffaf6 is the script's output. Its parent has the script and the full tables, as `tools/rename.py` and `tools/rename_tables.py`, and `tools/same_history.py`,
with which the histories of fixed simulations and fuzz seeds were compared before and after. They may differ only in the renamed events, and in the simulation's own processor time.

## What went wrong
- **A script renames words, not meanings.** It made a verb of "announcement", and wrote "A set that disagreements". It also missed strings and many local names. Those were mended by hand afterwards.
- **The move exposed import cycles** between the new packages (c3c660b). An import contract now forbids all cycles.
- **Some names are data.** The history's tags came from class names, so four events changed their names. Disk keys such as `"pocket"` keep the old words, and so do the labels from which the test bed
  derives its random streams (`"life/..."`, `"gremlins"`), since a new label would give every seed another history.

## Could a stranger find their way?
One reader, who had seen only the list of files, guessed what each module does, and was right for **294 of 315** (93%, graded strictly). Another answered four questions from the documents alone, and **all four** answers agreed with the code.
Fifteen modules were then renamed (8716ec1; the last table has them), and the sentences that had confused the second reader were rewritten (f4c11b3).
Two fresh readers then tried 9bd3659, and a third person graded them: **286 of 301** modules (95%), and **all four** answers. The second reader found that ARCHITECTURE.md's twelve steps don't double back.

## The size
The work was to leave `src` smaller than it found it. The lines are those of `git ls-files -z -- 'src/*.py' | xargs -0 cat | wc -l`.

| step | lines |
| --- | ---: |
| before the renaming | 39,241 |
| the renaming and restructuring: mostly imports, and statements that no longer fitted on a line | +934 |
| mends of wrong answers, merged meanwhile, which are no part of this work | +304 |
| removed afterwards | -942 |
| at bba56bd | 39,537 |

So this work's own balance is 8 lines fewer, and the whole is 296 lines longer. Little of what went was logic. Roughly: 530 lines by naming the intermediate values of long statements, 160 by importing a module in place of a list of its names,
110 of duplicates and wrappers, 80 by folding small modules into their users, 25 by grouping the unions of messages, and 20 of dead code. The histories of fixed simulations and fuzz seeds stayed the same.

We had expected more from dead code. `vulture`, a search for references by type, and a search for duplicates found almost none. Folding a module saves only about six lines.

In a fresh clone of bba56bd, on two cores, `make demo` took 2 min 52 s, with the install, and `make test` passed its 1,442 tests in 10 min 21 s.

## Old and new names
The earlier entries stay as they were written. These tables translate them.

| old package | new |
| --- | --- |
| `hub` | `skerry.model` |
| `channel`, `dock`, `radio`, `wire` | `skerry.net` |
| `plan` | `skerry.site_plan` |
| `site`, `site.hardware` | `skerry.runtime` and `skerry.admin`; `skerry.runtime.drivers` |
| `harness` | `process`, `machine`, `link_emulator` and `cluster`, in `skerry_testbed` |
| `judge`, `live` | `checker` and `dashboard`, in `skerry_testbed` |
| `cbba`, `world.central` | `skerry_testbed.baselines` |

| where | old word → new word |
| --- | --- |
| everywhere | life → incarnation; lot → task key; desk → auctioneer; outlook → availability; setting → node context; line → link; standstill → halt; live floor → dashboard |
| induct station | counter → request handler; bay → handover; keeper → delivery (of a ledger: replica); pursuit → overdue tracker; lookout → eject monitor; notice → service state; reading → quorum read; waits → pending requests |
| messages | order, answer, verdict → task request, task response, status code; clear, clearance → unload request, unload permit; noted, filed → receipt stored, receipt committed; note → dock sync; hearsay → reported by robot |
| ledger | promiser → acceptor; recovery, proposal → proposer; head → header; ending → outcome kind; sighting → carrier status; ordeal → random faults |
| robot | pocket → store; stay → dock session; witness → drop reporter |
| eject station | book → receipt store; line → berth queue |
| auction | proxy → standing bids; reports → status relay; book, page (in `cbba`) → beliefs, belief message |
| runtime | clerk → async station; gate → middleware; bell → wakeup; carrier → vehicle; stand → transfer stand; survey → status poller |
| real processes | conductor → coordinator; crew → supervisor; nursery → fork server; keeper → world server; tether → world client; switchboard → RPC server; panel → shared memory; stage → run context; courier → HTTP sender; roster → fault injector; stocktaking → memory sampler |
| several machines | annals → event log; scribe → event log export; gossip → log replication; company → membership; pulse → heartbeat; hail → announcement; shares → load sharding; handing → history upload; trunk → peer transport |
| world and simulation | cast → fleet setup; air → radio model; chronicle → world recorder; health → active faults; places → berths; hit → fault change; hazards → failpoints; gremlins → nemesis; dice → rng; strike → inject |
| checker | seat → node index; epoch → interval; stint → stable group; quarrel → disagreement; sieve → prefilter; fare → parcel metrics; excuses → undeliverable causes; contests → merge winner |
| dashboard | film → playback; referee → promise monitor; story → parcel trace |
| events of the history | `life` → `incarnation`; `lot` → `task_key`; `mend` → `fault_end`; `stock` → `memory_sample` |

| where | renamed after the readers | folded into its user |
| --- | --- | --- |
| nodes | `halt_detector` → `estop_detector`; `induct.telemetry` → `fleet_sightings`; `retirement` → `station_retirement`; `acceptor`, `proposer` → `generation_acceptor`, `generation_proposer` | `eject.telemetry` → `node` |
| runtime | `api.server` → `connection_limits`; `chassis` → `chassis_interface`; `vehicle` → `vehicle_on_chassis` | `wakeup` → `vehicle_on_chassis` |
| operator's tools | `preflight` → `plan_review`; `diagnosis` → `site_problems`; `hub_status` → `site_status` | `plan_pull` → `site_edits`; `fleet_records` → `site_problems`; `task_table` → `task_poller`; `barcode_lookup` → `api_commands` |
| running the test bed | `supervisor` → `helper_processes`; `rollback_disk` → `old_or_empty_disk`; `command_operator` → `plan_command_operator` | `ipc` → `world_rpc`; `event_log_export` → `event_log`; `wire_split` → `nemesis`; `kinematics` → `motion`; `shipped_scenarios` → `world.scenario` |
| judging and showing | `figures` → `run_statistics` | `metrics.batteries` → `run_statistics`; `terminal_summary` → `tables`; `dashboard.stations` → `server` |
