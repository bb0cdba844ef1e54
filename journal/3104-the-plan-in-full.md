# 3104. The plan in full

This entry has how a plan is made and spread, each objection and its risk, and what each mistake meets. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## The site plan

A site's *plan* says which nodes it has, where its stations stand, their addresses and [zones](../docs/zones.md), the robots' capabilities, the floor and the settings.
It is a record with a version, signed with the operator's `plan.key` (Ed25519), which no node holds. The *site id*
is a hash of the public key. The operator edits `site.toml` and `floor.map`; nodes act only on the signed
`site.plan` that `skerry plan apply` makes of them. The [runbook](../docs/changes.md#change-the-site) has the commands.
Wherever this page counts induct stations or their hosts, [mirrors without belts](../docs/zones.md#mirrors-without-belts) count too.

### Four rules

1. **A name means one node for ever.** A station's name is written in `site.toml` with its cell, and is not derived
   from the map. A removed node stays in the plan as removed, so its number is never given out again and its old
   tasks can still be described. A station never changes its cell.
2. **A disk says whose it is.** It holds the site id, the node's name, its format, the release that last opened it and the plan under which it was
   written. A node starts on the newer of that plan and its plan file.
3. **Docks and the wire carry messages only between nodes on the same plan.** Their keys are derived from the plan's
   hash. So no message names a station that its receiver doesn't know. The radio carries bids across versions, since a
   wrong claim costs only a trip. A node relays those for stations that its plan lacks too. For 60 s after its radio key has changed it uses the old key as well, unless that was [revoked](../docs/changes.md#change-the-keys) by `keys revoke`, by `keys rotate --now`, or by a plan that removes an induct station or gives one a new key.
4. **A node adopts a new plan while it runs,** and keeps its timeouts and what it knows of its peers. It restarts, within its
   process, only for a new address of its own, or a new strategy, radio channel or frame size. On one or two hosts, the induct stations also restart when one is added or they get a third host. So does one whose rival plan numbered the capabilities differently, when that is joined.
   An induct station keeps its HTTP connections through that, unless its API moves. Requests that it had begun get 503, streams break off, and later requests wait.

### How a plan is made

`plan apply`, `keys rotate` and `keys revoke` take the same steps (`cli/plan_change.py`), and write to the folder only in step 5.
**A change builds on the plan that the stations run, and their vote chooses what follows that plan.** A *rival* is a plan that was made apart from it. One that no station runs counts only in the `plan apply` that [joins it](3104-the-plan-in-full.md#what-each-mistake-meets).

1. **Survey.** The command asks every station which plan it holds. Here and below it believes only answers that the station has proven with its own key (`site_plan/challenge.py`).
2. **Check.** `site.toml` names the plan that it was edited from, in `edited_from`. If the site runs another, the draft is *stale* and is
   refused. `keys revoke` and `keys rotate` build on the stations' plan, so they work from an old folder too. A change of the radio's key alone makes no draft stale. The other objections are below.
   If the command asks the operator, it makes the survey and the check again after the answer.
3. **Retire.** The stations must retire each induct station that the plan removes. They may refuse.
4. **Vote.** A majority of the present plan's induct stations must accept the new plan as the only one that follows theirs. This is single-decree Paxos (`site_plan/plan_vote.py`).
5. **Publish.** Only now does the plan leave the command with its signature.
6. **Follow.** After [a growth from one or two computers](3104-the-plan-in-full.md#a-small-site-grows), `plan apply` checks that the ledgers have moved.

The folder's files are checked before step 3. From then on a failure of the command itself, or an interrupt, gives exit status 3: the change may take effect.

**An abandoned command** may have left its plan accepted at a station. The next command that hears from that station completes that change instead of its own, says so, and exits with 1. So does a `plan apply` that has no change of its own.
It first checks that plan against the site as it is now. While an objection to it stands, no plan can be made: remove the cause, or accept the risk.
If stations hold rivals, such a plan is completed among the stations that can take it, and only the next command joins the rivals.

**A station that restarts** may have an old or empty disk, and so may have forgotten a vote. So it first takes over the ballots of enough other induct stations
(all the others of up to five, four of the other five of six), and until then its vote does not count towards a majority. A plan that adds induct stations can make it need more.
From six stations on, one that is dead blocks no change. On a smaller site, a change may need `--accept off:NAME` for one that has been off since the others started, or has never run.

A plan names the plans of the last 32 versions that it replaces, and a station takes it only if its own is among them or older. It also lists
every token and node's key that the site has given up, and no node takes a plan that brings one back.

#### What is refused

`--accept RISK` overrules one objection, and may be given several times.

| objection | risk | what the operator then states or accepts |
| --- | --- | --- |
| No station answers. | `site-stopped` | All are switched off, and this folder has the newest plan. |
| No majority of the induct stations answers and has caught up since its start. | `off:NAME`, for each silent one | It is switched off, and has had no plan that the others lack. All that answer must then vote. If none does, there is no vote, as on a stopped site. |
| A node that is to be removed may have parcels. | `stranded:NAME` | Those parcels may end undeliverable, but every outcome is true. |
| So many running induct stations get a new host or key that no majority is left untouched, or on a site of three, any does. | `stop:NAME` | It stops unless its machine is ready for that. |
| An induct station would restart, for a new address, a radio setting or the growth of a small site, while another is silent, or on one or two hosts half of the eject stations are. | `stop:NAME` | It may take no task until they are back. |
| The strategy or the radio's channel changes on a running site. | `radio-change` | Nodes don't hear each other until they all have the plan. |
| The top speed of vehicles with scanners changes on a running site. | `top-speed` | Every robot is switched off, and gets the new `site.plan` before it starts. |
| Two induct stations are to become five or more. | `fast-growth` | A station that loses its disk before the new ones have started answers 503 while the other is silent. Growing in two steps avoids that. |
| A site on one or two computers is to grow while more than half of its eject stations are silent. | `no-witnesses` | Its ledgers stay where they are, and may save nothing, until half of those have the plan. |
| A site on one or two computers is to grow. The command then replaces every API token, and does not refuse. | `old-tokens` | The tokens stay. If the first computers are all restored to before the growth, saved tasks read 404. |
| Only one induct station would be left. `skerry init` asks for the same flag. | `single-copy` | A lost or restored disk loses tasks. If it comes back from a snapshot together with the eject stations, that can go unnoticed, and lead to a second pickup. |
| The last API token that may submit tasks is to be revoked. | `no-token` | The site takes no task until a new token is applied. |
| The signed plan is too large for nodes to fetch: over 262 kB at `mtu = 256`, or about 4 MB at the default. `plan diff` signs nothing, and so can't tell. | `too-large` | Every node must be restarted with the new `site.plan`. |
| No robot would be left that meets a waiting parcel's requirements. On a stopped site, any parcel may be waiting. | `no-robot` | That parcel ends `no_robot`. `keys revoke` accepts this for its own plan, but not for an abandoned one. |
| The folder, stations or robots hold rival plans. | `rival-plans` | The new plan replaces them all, with the changes shown. |
| The stations have voted on what follows a plan that nobody at hand holds. A join that was broken off leaves them so, if the rival's stations are then gone. | `lost-plan` | The changes of that plan are lost. If a node still holds it, it is a rival. |
| The draft is stale. An induct station that is to be removed is running, or no station is running that could retire it. | none | |

A site that has never started needs no flag, where the command can see that: every station's wire address is free on this machine, and none has a disk in this folder.
Their disks may be elsewhere, though. So to take a node, a key, a token or a role away, and for each change after that, to lose a capability, or to change [lanes or owners](3107-the-rules-of-the-road-in-full.md#changing-the-floor) with no crawl, state with `--accept never-started` that no station has ever run.

### A small site grows

A site *grows* when it has its induct stations on one or two computers, and a plan adds an induct station or gives them a third computer.
All of those first computers can later be restored from backups, and nothing on them then shows that the site ever grew. Three rules guard against that.

1. **The eject stations are witnesses.** `plan apply` refuses the growth unless half of them answer. They will tell a restored station of the newer plan ([below](3104-the-plan-in-full.md#old-disks-with-old-plan-files)).
2. **The same plan replaces every API token.** If the eject stations are restored too, the old site knows only the old tokens, and answers 401 to every client.
   Each token keeps its name and role. The command updates `site.toml`, `api.token` and `endpoints.json`, and writes all the new tokens to `new-tokens.json`.
   They are derived from `plan.key`, so a repeated command, or `skerry plan pull` in another copy of the folder, writes the same ones.
3. **The growth is done only once every ledger has moved.** Until then a task is only on the disks on which it was saved. `plan apply` exits with 3, and names the stations to start. Repeat it until it exits with 0.
   That holds after later plans too, until the command has seen the growth done and has noted that in the folder's `growth.done`.

A site that has never started needs none of this.

### Formats and protocol levels

| number | now | where | a difference means |
| --- | --- | --- | --- |
| format | 5 | disks, plans, and every message on the wire, at the docks and on the radio | Nodes don't talk, so [the whole site is upgraded at once](../docs/changes.md#upgrade-the-whole-site). |
| protocol level | 1 | the plan | Nothing, as long as each release knows the plan's level. So releases after 0.5.0 keep its format, and are installed [node by node](../docs/changes.md#upgrade-node-by-node). |

No node stores or sends a field, or a kind of message, of a higher level than its plan's. So two releases can run side by side, and either can open the other's disks.
Only `skerry upgrade` raises the level, once every node reads the new one, and nothing lowers it. A release refuses a plan or a disk above its own level or format, and says what to install.

A disk of an earlier format is *migrated* as it opens (`migration/`). That is one commit, so after a crash the disk is either as it was or up to date.
A plan that an earlier release signed is read as it is, and the next `plan apply` signs it anew. One of version 0.1.0 has no seal, so nodes run it but don't pass it on.

### How a plan spreads

| link | what happens |
| --- | --- |
| wire | For the vote, the command gives it to a few induct stations, and the others fetch it from those. So it then sends each only the seal. Each then offers it to its share of the eject stations (`site_plan/relay.py`). The command asks every station whether it has it, and serves those that nobody else does. Afterwards it spreads as on a dock link. |
| dock | A packet from another plan fails its tag, and is answered with the *plan's stamp*: its site, version and hash. The node that is behind fetches the plan piece by piece. |
| radio | Each radio broadcasts its plan's stamp every 5 s, and at once when it has a new plan or hears a frame under another key. A node that is behind asks one neighbour for the pieces that it lacks, and a crowd takes turns to ask. If that fails, any neighbour broadcasts the whole plan. |

A plan takes about 60 bytes a node: 57 kB for 600 robots and 340 stations. It is whole, not a difference, and is believed for its signature alone. So a node that has missed any number of
versions catches up in one step, from any peer. The plan holds no secret in the clear, and anybody on a link can read it.
Its first piece is its *seal*, a signature by which each other piece is checked as it arrives (`site_plan/seal.py`).

### A plan is confirmed at each start

An induct station can't tell whether its disk and its plan file are from before a token was revoked. So after a start it answers 503
to every request with a token, a read at a mirror included, until it has heard enough *witnesses* on the wire that hold the same plan.
Each other induct station in service is one witness, and a majority of the eject stations is one more (`induct/membership/plan_confirmation.py`).

| induct stations in service | 1 | 2 | 3 | 4 | 5 | 6 | 12 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| witnesses needed | 1 | 2 | 2 | 3 | 4 | 4 | 9 | 32 |
| other induct stations that are enough with a majority of the eject stations | 0 | 1 | 1 | 2 | 3 | 3 | 6 | 20 |

From three stations on, one that is dead holds up no other's confirmation while most eject stations run, and from six on not even without those.
If too many are gone, an operator can [confirm the plan](../docs/runbook.md#confirm-a-plan). All the witnesses can be wrong only if the revocation
never reached them, or they too came back with old plan files. So a command that takes away a token, a role, a node or a node's key exits with 3 while an induct station, or a majority of the eject stations, lacks the plan.
It does so too while most of any earlier plan's eject stations lack it, since a restored station of a small site [may start on their word](3104-the-plan-in-full.md#old-disks-with-old-plan-files).
So does every later command that changes the plan or repeats it, since it can't tell whether a silent station has heard of that. Stations that were added afterwards don't count. A station that is gone for good has to be removed.

Meanwhile `/readyz` is 503, and `skerry status` shows the station as `catching_up` with those whom it waits for, but without its counts.
A station that is running stays confirmed. When it adopts a plan that revokes a token, the requests that are waiting get 503.

### What each mistake meets

| mistake | what happens |
| --- | --- |
| `site.toml` or the map is edited, and nodes are restarted | They run on the plan as it was, and log `edits_not_applied`. |
| A letter on the map has no name, a name is used again, a station's cell changes, an aisle's closing cuts a station off | `apply` names the place, exits with 2, and changes nothing. |
| A site of up to three induct stations grows while one of them is down | The added stations answer 503, and name it, until it is back or written off. It may be all that knows of a drain. A plain `retire` is refused. |
| A peer belongs to another site | Neither hears the other. Both log `peer_of_other_site`. |
| A removed node is left running | It stops when it gets the plan. Until then nobody on that plan hears it. |
| An eject station's plan lacks a station on a parcel's label | It doesn't answer the carrier, who waits 270 s for a newer plan to reach them. |
| A robot carries a parcel for a chute that has been removed | It asks at another chute, and leaves the parcel in that one's reject lane unless the task has a chute left. |
| A replacement starts at a new address while the old machine still runs | The old copy is on an old plan. It stops when it gets the new one, whose address is not its own. |
| A replacement starts at the same address | A station that has heard the new copy never hears the old again, and tells it to stop. It stops at the word of an induct station, or of two eject stations. If one eject station is the site's only other, the old copy answers 503 for as long as that doesn't hear it. A robot that hears both copies of a station logs `second_copy`. |
| Two operators apply plans at once, or on two sides of a cut | At most one plan takes effect. The other command exits with 1, and says why. |
| `--accept site-stopped` or `off:NAME` is said of stations that another operator is changing | Two plans may have one version. Their nodes log `peer_on_rival_plan`, until `apply --accept rival-plans` replaces both and keeps the revocations of both. A name that they gave to different stations has to be removed. So has a station on a LIF track that only the other plan added. Keep any other induct station until they are joined, since only then can it be retired. `keys revoke` and `keys rotate` join them too, with that flag. They build on the plan that most induct stations run, which `plan pull` takes too. They keep the nodes and tokens that either has added, and the lower of a token's two roles. The other rival's settings, floor and capabilities are replaced, and each such change is shown first. If the rivals clash, as when two nodes would share an address or a cell, these commands change nothing and exit with 2. Run `plan pull`, join the rivals with `apply`, and repeat the command. |
| Only the folder holds one of two rival plans | `keys revoke` and `keys rotate` change the stations' plan, leave the folder's `site.plan` as it is, and say so. `apply --accept rival-plans` joins the two, once `site.toml` lacks all that either has revoked. `plan pull` drops the folder's. |
| Only robots hold one of two rival plans | They can't dock. An induct station that hears one by radio fetches its plan (`site_plan/rivals.py`). `skerry status` then lists that, and `apply --accept rival-plans`, with no edit, replaces it too. Whatever the rival has taken away must first be taken out of the site's plan. Other changes, revocations among them, go ahead without regard to it. The station forgets the rival when that robot takes another plan, or 5 minutes after it last heard of it. It ignores the plan of a revoked robot. |

### Limits

- The map's size and `cell_m` are fixed for a site's life. Draw room to grow as shelving.
- `plan.key` can't be changed or recovered.
- A change of strategy or of the radio's channel needs a stop.
- A change interrupts the induct stations briefly: mostly for 0.5 to 0.9 s, and at times for just over 1 s, with a whole site of 600 robots on one machine
  ([journal 48](48-a-plan-adopted-in-place.md)). If the floor or the equipment changes, robots keep their claims, and correct their bids after half a second of listening.
- A version that changes the frame size or every induct station's address restarts them all within a moment of each other, so the site must be able to bear that:
  see [ledger.md](../docs/ledger.md).
- An old copy of a station that is cut from the wire is told nothing until its cable is back, unless a new plan reaches it by radio. It answers 503, and loads nothing.
  The belt's controls must be wired to one computer only.
- An emulated run (`skerry run`, `sim`, `up`) signs its own plan from the scenario, and the `plan` and `keys` commands can't change it. Only the fuzzer does (`fuzz/site_operator.py`).

#### Old disks with old plan files

A node whose `site.plan` is missing or damaged logs `plan_file_unusable`, and runs on the plan on its disk if it has one. That file then counts as an old one, in what follows.
An induct station of a site on one or two hosts exits with 2 instead, since the file may be all that knew of a newer plan. Copy the newest `site.plan` to it.

**Give a restored station or a spare the newest `site.plan`.** An old disk gives no wrong answer if its plan file is the newest, or if a station that it needs for a quorum has a newer plan
([ledger.md](3101-the-ledger-in-full.md#quorums-never-shrink)). A site that has grown from one or two hosts needs more, since *all* of its first induct stations may come back
with their old plan files. They then see what they would have seen after a power cut before the growth. So the eject stations are their [witnesses](3101-the-ledger-in-full.md#witnesses):

1. **On one or two hosts, an induct station starts only once more than half of its plan's eject stations have answered.** There is no time-out. One that has a newer plan gives it that instead.
   It also listens for 0.75 s, in which any other station that has missed it can do the same.
   An eject station on a new disk may have forgotten a newer plan. So it is a witness only once an induct station has *vouched* for its plan, which it asks for four times a second.
   The witnesses among those that answer must be more than half of the eject stations of this plan, or of any earlier one. So eject stations that have just been added hold up no start.
   A station vouches if it has recovered its ledger, or if no station has ever heard of that ledger, as on a new site. Until then that eject station is no witness of the API tokens either.
2. **A ledger leaves one or two hosts only once half of the eject stations have the new plan.** That holds for the eject stations of each earlier plan, less those that have been removed, and for any ledger whose replicas share a host.
   Until then the ledger stays where it is, and sees its tasks to their end, even if its station is retired meanwhile. If the site has outgrown it, it saves no new task: those get 503, and `skerry status` exits with 1 and names the eject stations to start. One that is gone for good has to be removed from the plan.

So some eject station always tells a restored station of the growth. Where too few can be started, an operator can [confirm the plan](../docs/runbook.md#a-station-waits-after-its-start) in their place.

That leaves these cases, in which a restored station gives wrong answers:

- More than half of the old plan's eject stations have gone back to that plan too, or never left it, and no station with the newer plan reaches it as it starts. That takes old plan files *and* old disks for at least one of them, or empty ones that an induct station with that plan has vouched for, or stations that were removed while off and have been switched on again.
  Clients get those answers only if the site grew with `--accept old-tokens`, or before version 0.3.0 and has not [changed its tokens](../docs/changes.md#change-the-keys) since. Otherwise they get 401.
- An operator confirms a plan that is not the newest.

The wrong answers end when the newer plan reaches the station, which then restarts. The true ledger outranks the restored one, so the tasks that were saved meanwhile are lost, and no others.

## Zones and mirrors

### Zones

A *zone* is a set of computers that may fail together, such as those on one power feed or behind one switch. Write `zone = "north"` in a station's table in `site.toml`, or:

```sh
skerry plan zone north induct-0 induct-1 mirror-0
skerry plan apply
```

Either every induct station and mirror has a zone, or none has. Stations on one host share their zone. On a running site the ledgers then [move by themselves](3101-the-ledger-in-full.md#where-the-replicas-are).
Zones move nothing on up to six hosts, since each already has a replica.

| zones | a ledger has | while any one zone is down |
| --- | --- | --- |
| six or more of like size | one replica in each | All others work, and can restart. |
| three with two hosts each | at most two in each | All others work. One that restarts may have to wait 20 s, or after a power cut until the dead are retired. |
| two with four hosts each | four in its own | The other works. The dead zone's parcels wait at their chutes, and its stations can only be written off. |

With three zones or more, the dead zone's tasks can be read, its parcels on their way are delivered, and `skerry retire` needs no flag.
`skerry plan diff` says which zone's loss would stop other belts under a new plan. `skerry status` and the metric `skerry_zones_needed` say so of the present moment.

#### The price

A ledger that is spread wide is more likely to be cut in two. These are the running stations, of 40, that save nothing during an outage (`python -m benchmarks.zones`, on virtual time). Neighbours by number share a zone.

| outage | no zones | 2 zones | 3 zones | 6 zones |
| --- | --- | --- | --- | --- |
| three neighbours, or 7, or 14, are off | 3 | 1 | 0 | 0 |
| three that are seven apart are off | 0 | 0 | 0 | 2 |
| after a power cut, seven neighbours stay off | 4 | 8 | 12 | 0 |
| seven neighbours are cut from the rest | 6 | 4 | 7 | 7 |
| the wire splits in halves | 6 | 0 | 17 | 40 |

So name the zones after what really fails. If one cable joins two halves of the site, make those the zones, or lay a second cable.
