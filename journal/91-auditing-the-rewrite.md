# 91. Auditing the rewrite

By somebody who wrote none of the six-replica ledger, the plan, the real floor or the new gossip. [90](90-audit.md) has the earlier audits.
The same person mended findings 1 to 5, so those mends have had no second reader.

## What the audit gained
- **Redirects**, **two old disks of one ledger at once**, and **a power cut of all 40 induct stations, after which one stays dead** for 35 s.
  Two checks are new, and "mirrors answer reads" now holds with a second replica down too.
- **A check that judges nothing is no longer a pass** (exit status 4). The frozen form of promise 3 had judged nothing in the last two audits, because
  robots at the docks went on loading. The freeze now lasts 60 s, not 30, and begins with five new parcels a belt, not three.

## At full size
`python -m audit scenarios/real-peak.toml --out runs/audit --seed N`, once each: 600 robots on shared air, on a machine of 8 cores.

| | trial (seed 9101, before the new faults) | first round (9102) |
| --- | --- | --- |
| parcels; saved; answers | 1,589; 1,207; 47,447 | 1,579; 1,224; 51,157 |
| promises 1, 2, 5 and 6, and the API | kept | kept |
| promise 3, frozen: broken of judged | **2** of 91 | 0 of 206 |
| promise 3, within 2 s | **12** of 409 | **46** of 501 |
| promise 4 | 0 of 824 | **49** of 832 |

The frozen case was a bug (finding 6). The other misses that I traced lie in two storms of a few seconds: the restart of 39 stations at once, and 200 parcels
one second before the freeze. In the first round's, 25 to 55 threads a core were waiting to run, so the audit calls them starved and exits with 3. That is no pass.
The fleet's own storm is what starves the machine, and these runs can't say what robots with a processor each would do.

**A wrong guess:** I nearly put the frozen case down to starvation too, as the table did. It was in a group of four, ten seconds after anything had
happened. Read a starved finding before believing the label.

## A careless operator
Sites from `skerry init`, with 1 to 8 induct stations on addresses of their own, under a client that repeats its requests and holds every read to the earlier ones.
The wire was cut with routing rules in a network namespace. These found nothing:

- about 260 random acts on four sites of six: one or two old or empty disks, power cuts with a dead station, pauses, cut cables, new plans and keys, added stations, second copies. All 356 saved tasks were delivered;
- a power cut with one of seven dead: the others took tasks 3 to 7.3 s after their processes were started, on a busy machine;
- swapped disks, a restored `state/` folder, a machine replaced with none, half of a site removed at once, a barcode used again after its task was pruned and two disks went back;
- 43 absurd or mistaken settings, and six of the site's files emptied, halved, garbled and deleted: no traceback.

## Findings, worst first
1. **One old disk caused a second pickup.** A site grows from one induct station to six. After a power cut the first starts ahead of the others, on a disk from before that.
   Its generation is itself alone, so it recovered alone: `delivered` went back to `picked_up`, and a repeated request got 201 and another robot. Every quorum
   argument had been about the *latest* generation, and the fuzzer's old disks are only seconds old. Now a generation of one also needs answers from the replicas that the plan wants,
   and a station that is alone in its plan file asks the eject stations at every start. The cost is that a lone station takes no task between a plan that adds others and their start.
   My first version waited for a retired owner; 1,200 fuzz seeds found that, and no test did. [plan.md](../docs/plan.md) has the two cases that remain.
2. **So did one empty disk, while a site grew from two stations to five.** On five, a ledger is founded though one station is silent, and that one held the only other copy.
   Never allowing a silent one would let a dead station stop a new site. So `plan apply` asks for the growth in two steps. `--force` still got there,
   until the cause was mended too: stations that were added later no longer vouch for a ledger ([16](16-generations.md)).
3. **A station that was itself cut off retired a healthy one, for good.** `skerry retire` asks the stations in order, and one that hears nobody hears no objection. Now it decides only if some station
   answers it, and the command first asks the station's own API. **Not mended:** an operator who retires running stations across a cut wire, through the API, splits their ledgers. With four of six retired,
   `delivered` went back to `picked_up` and saved tasks were lost. With one of two, the retired one answered 404 for saved tasks until the wire healed. Demanding a majority would make it impossible to retire after half of a site has burnt.
4. **`skerry status` then said "Nothing is wrong"**, though the retired stations' ledgers were marked as missing tasks. It now reports that.
5. **A write ignored its query.** `POST /v1/tasks/W/cancel?induct=induct-2`, sent to induct-0, cancelled induct-0's own W, and a misspelt `attempt` cancelled the newest. Both now get 422.
6. **A halted robot traded a claim 12 s into a freeze.** It counted its own bids as news only at the next unrelated change, nine seconds later, and that reopened trading. Mended by another hand.
7. Small, and not mended: stations that are added together take no task until all but one have started. `plan apply` lets an operator delete every token, and accepts 65535 for the radio's first port, which stops every radio node until it is undone.

## Second round
At "Halve the width of summaries, which made many claims dearer to keep than few", with no check changed, on two fresh seeds. **Neither run passes.** One later change to `src/`,
for an eject station that keeps restarting, is not covered.

| | seed 9103 (exit 1) | seed 9104 (exit 3) |
| --- | --- | --- |
| parcels; saved; answers | 1,634; 1,299; 54,274 | 1,592; 1,252; 53,704 |
| promises 1, 2, 5 and 6 | kept | kept |
| promise 3, frozen: broken of judged | 0 of 150 | 0 of 180 |
| promise 3, within 2 s | **13** of 438 | **9** of 404 |
| promise 4 | **10** of 954 | 0 of 869 |
| the API's own | **20 answers about 2 tasks** | kept |

All 39 checks had something to judge in both.

1. **Promises 3 and 4 are still missed in the same two storms,** less often than in the first round, with 30 to 50 threads a core waiting to run. No audit has been run on a machine that these storms don't starve.
2. **A redirect that a cancel overtakes answers 409, though it took effect.** The two requests came within 4 ms, and the cancelled task then shows the new eject station. No parcel moved. It has since been mended, and such a redirect answers 200.

Three more sites under random acts, run after the mends of findings 1 and 3 to 5, delivered all 261 saved tasks.

## After the last fixes

Seed 9105 ran on 8 cores with the code of 1caf455, which lacks only the mend of the redirect's answer. It recorded 48,484 answers about 1,413 parcels. All 39 checks had something to judge,
and none was broken. Nothing had been changed for promises 3 and 4 that would explain it, so one clean seed does not undo the two above.
