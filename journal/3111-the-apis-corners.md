# 3111. The API's corners

This entry has exactly when a write gets 412 or 428, what mirrors answer, and how the console learns of robots. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## Connecting a warehouse system

### Tasks that ended long ago

A station keeps a task for `retention_s` (an hour) after its outcome, and every answer gives that time in its `Skerry-Retention` header.
Then it *prunes* the task, and keeps only a *tombstone*. A repeat, a read or a change of that task gets 410, at the station and at its mirrors. Lists leave it out.

```json
{"status": 410, "detail": "...", "id": "P-1", "induct": "induct-0", "attempt": 1,
 "state": "delivered", "reason": null, "eject": "eject-1", "next_attempt": 2, "earlier": []}
```

| `state` | `reason` | means |
| --- | --- | --- |
| an outcome | as in any task | The task ended that way. |
| null | `written_off` | The task may have been saved, and was lost with [stations that were written off](3101-the-ledger-in-full.md#write-offs-and-volumes). |
| null | `scanned_too_long_ago` | The submission may repeat a task whose tombstone is gone. If the parcel still waits, scan it again. |

A station keeps the tombstones of its last 262,144 tasks, which is 36 days at 300 an hour. A repeat that is older still looks like a first submission, unless it says when it was first made.
There are two ways to say that, and either must be the same in every repeat.

- Put the time at which the parcel was scanned into the body, as `scanned_at`. Your clock may be a day ahead of the station's.
- Without a clock, take the `Skerry-Position` header of a recent answer, and send it in that header. If the station has pruned past that position and has no trace of the task, it answers 503 and saves nothing.

A submission with neither is *undated*. **Once a station has forgotten a task, it answers 422 to an undated submission**, unless its belt's [scanner](../docs/drivers.md) shows a parcel that has this barcode and no task.
So does a station whose tasks were pruned by version 0.2.0 or earlier, which left no tombstones. The client and the commands never fill in the date, since a repeat would then get a new one.

`skerry status` has a note on each station that has had an undated submission in the last day. Once half of the station's tombstones are used, that note becomes a problem, and the alert `UndatedSubmissions` fires.
`GET /v1/station` has the same as `gets_undated` and `forgetting`.

### Late copies

After a break in the network, TCP or a proxy can deliver a request minutes after you gave it up. It must not save a task that got 429,
replace a newer redirect, priority or drain, or cancel the next attempt. And if a station was removed and another has its
address, that one must not act on it. A program should therefore send two headers, as the client, the commands and the console do.

| header | value | answer if it doesn't fit |
| --- | --- | --- |
| `Skerry-Station` | The name of the station that you mean. | 421. Nothing changed; your list of addresses is out of date. |
| `Skerry-Stamp` | The `Skerry-Stamp` header of the last answer that you had from this station, whatever it was about. Until you have one, `none`. | 412. Nothing changed. Repeat the request at once, with the stamp of this answer. |

A write gets 412 if, since its stamp, the station has dealt with another write about the same barcode or node, has said that it
has no such task, or can no longer tell because it has restarted, was evacuated, or has since dealt with over 16,000 other barcodes. Nobody repeats a late copy, so it changes nothing.
Treat a stamp as opaque text. It also says how far the station's ledger had come, so by sending it you [expose a ledger that has gone back](3101-the-ledger-in-full.md#restored-disks).
A client that keeps its stamps pays one more round trip for its first write, for the first after a station's restart, and seldom otherwise.

A station whose answer is held up, by a slow sync or a restart, sends a 503 that has `"phase": "stalled"` and none of the `Skerry-` headers. Treat that like no answer: the request may still act.

A *bare* write has no stamp. If it could undo an answer, it changes nothing and gets **428**: repeat it with the stamp of that answer. Only these two act without one.

- A submission, unless its barcode has had a 429 or a 404 from this station (or a 422, for the same eject station), or a change that named no attempt. The station remembers the last 4,096 of those,
  and all of the last ten minutes. From 57,344 on, a token that has had over 1,024 of them gets 503 in place of more. Only beyond 65,536 does every bare write get 428. So it does for ten minutes after a station has found that its ledger has lost tasks, or has returned from an evacuation.
  Each such answer is committed in the ledger first, so a station that can't save gives 503 in its place. A 404 for a token with only the role `read` doesn't count, and needs no commit.
  A barcode's next attempt also needs a stamp after any other change or repeat about it. The station keeps the last 4,096 of those in memory, so for half an hour after its start every next attempt needs one.
- A cancel of a first attempt, or one with `?attempt=`, unless its barcode has had a 429 or a 404, or the task has been redirected or its priority changed.

```console
$ curl -s -X PUT $URL/v1/nodes/robot-0/drain -H "Authorization: Bearer $TOKEN"
{..."status": 428,...}
$ curl -s -X PUT $URL/v1/nodes/robot-0/drain -H "Authorization: Bearer $TOKEN" -H "Skerry-Stamp: none"
{..."status": 412,...}
$ STAMP=$(curl -si $URL/healthz | tr -d '\r' | grep -i ^skerry-stamp); \
    curl -s -X DELETE $URL/v1/nodes/robot-0/drain -H "Authorization: Bearer $TOKEN" -H "$STAMP"
{"detail":"robot-0 is back in service",...}
$ curl -s $URL/v1/tasks/P-1 -H "Authorization: Bearer $TOKEN" -H "Skerry-Station: induct-7"
{..."status": 421, "detail": "this address belongs to induct-0, not to induct-7"}
```

After a 429 the parcel may be submitted anew, with the same attempt. A write that you gave up stays unknown until its station has answered
another write about that barcode, or has answered 404: reading a task that exists does not settle it, nor does a token with only the role `read`.
Submit a barcode's attempts in their order, since the 201 of one does not stop a bare submission of the next.
A mirror's 404 settles it if the read has `induct=NAME`. Such a read waits for the station's word. Until that is back or retired it gets 503, whose `detail` begins "no such task so far". With `Prefer: wait=0` it gets that at once.

Several stations take the drain of a robot or a chute, an evacuation or a retirement, and none can know what another has answered. So for those a stamp also expires after 2.5 s,
and the request does nothing later than 5 s after you sent it. If the station doesn't answer, or its answer has no stamp, **let those 5 s pass before you ask another**, even after an early error. The client and the commands do.
A drain that got no success can still act later if the stations that took it were cut off at once ([bug 1342](../docs/known-issues.md#open-bugs)), so repeat the request that you want until it succeeds.

### When a station is down

Up to five other stations mirror its ledger; `GET /v1/station` names the present ones. They answer `GET /v1/tasks/{id}` for
it. Add `induct=NAME` to that or to the list, to ask about that station's tasks alone. If one of that ledger's [keepers](3101-the-ledger-in-full.md#keepers) is silent too, they give 503 in place of 404 with any token. (An only mirror tells just final outcomes, until the station is back or retired. So does a mirror that reaches too few others. Name the attempt, or the `uid=` of one that is over a day old. Their streams have those outcomes too, but never say that they have caught up.) `skerry status` tries the
mirrors for you. Writes wait for the station itself, but `POST /v1/nodes/NAME/evacuate` at a mirror [cancels the tasks on its belt](../docs/runbook.md#evacuate-a-station), and lists them as `cancelled` and the other open ones as `in_doubt`.

Any mirror serves the stream, with `induct=NAME` and the same event ids. An outcome that the station has yet to number, such as a delivery after it died, comes *early*: that event repeats the id before it, and the outcome comes again later with its own. `uid` tells the repeat, and the client and `skerry outcomes` leave it out.

Mirrors also answer for a station that has been retired, or removed from the plan. The first of that ledger's `replicas` takes changes with `induct=NAME`, so a parcel that is being carried can still be redirected. The client and the commands find it.
`ledgers` in `GET /v1/station` names every station whose tasks this one holds, and `retired` those that it knows to be retired.
While it is catching up, `waiting` and `carried` are null, and the metrics lack every gauge of tasks. Don't take that for 0.

```console
$ curl -s $URL/v1/station -H "Authorization: Bearer $TOKEN"
{"name":"induct-0","ready":true,..."protection":"none",..."mirrors":[],...}
```

### Health and metrics

These need no token, and name no parcel, though they do name destinations. `/healthz` says that the process runs and is not stalled, and `/readyz` that it can save
a task.

In a site's folder, `prometheus --config.file=prometheus.yml` scrapes every station and loads [the alerts](../deploy/alerts.yml). `skerry plan apply` keeps its `prometheus-targets.json` up to date, where a station's `instance` is its label and name.
Import [grafana.json](../deploy/grafana.json) into Grafana for a dashboard. `skerry examples DIR` copies out the newest of these files.

```console
$ curl -s -w ' %{http_code}' $URL/readyz
{...} 200
$ curl -s $URL/metrics | grep ^skerry_tasks_waiting
skerry_tasks_waiting 0.0
```

| metric | what |
| --- | --- |
| `skerry_outcomes_total{state}`, `skerry_missed_cutoffs_total` | tasks that have ended since the station started, with those of retired stations whose ledgers it leads. A delivery with no `ended_at` counts as late if its cutoff has passed by the time of the scrape |
| `skerry_belt_wait_seconds` | a histogram, from saving to pickup; a task is counted when it ends |
| `skerry_longest_wait_seconds`, `skerry_tasks_past_cutoff` | of the tasks that are open now |
| `skerry_tasks_unfetched` | parcels on the belt [that no robot fetches](3101-the-ledger-in-full.md#a-parcel-that-no-robot-fetches) |
| `skerry_gets_undated`, `skerry_forgetting_ratio` | whether [undated submissions](3111-the-apis-corners.md#tasks-that-ended-long-ago) come, and how much is gone of the time until they are refused |
| `skerry_tasks_at_risk` | open tasks that [may miss their cutoffs](../docs/cutoffs.md#parcels-at-risk), or have |
| `skerry_tasks_blocked` | parcels on the belt that no chute can take |
| `skerry_stand_stopped` | 1 while [a stand waits for a person](../docs/runbook.md#a-stand-has-stopped) |
| `skerry_chute_full{eject}`, `skerry_chute_drained{eject}`, `skerry_chute_blocked_seconds{eject}` | [full and drained chutes](../docs/chutes.md#full-and-drained-chutes): take the greatest over the stations that are up to date |
| `skerry_chute_drain_version{eject}`, `skerry_chute_news_age_seconds{eject}` | a station is out of date if another has a higher version, or has heard the chute over 15 s later, as in `deploy/alerts.yml` |
| `skerry_chute_deliveries_total{eject}`, `skerry_destination_deliveries_total{destination}` | this station's parcels: take the sum. The second is shown only to a request with a token |
| `skerry_robot_silence_seconds{robot}`, `skerry_eject_silence_seconds{eject}` | since this station heard it: take the least over all stations |
| `skerry_robot_charge{robot}` | of robots that were heard lately and are not charging |
| `skerry_robot_report_age_seconds{robot,activity,loaded,held_up,fault}` | what each robot in service last said, unless it is silent. The rule `robot:state` keeps the newest over all stations |
| `fleet:use_ratio`, `fleet:held_up_ratio` | rules for the share of those robots that have a parcel, and that have been held up or blocked for seconds. Shorter waits in traffic are not counted |

## The console

### What is wrong

`skerry status` prints the same list, and exits with 1 unless it is empty. [deploy/alerts.yml](../deploy/alerts.yml) has alerts that need no console.
Drained robots and chutes, closed eject stations and retired induct stations are left out. A drained induct station is listed only if something else is wrong with it.

Each entry is an *alarm*: one fault, what to do about it, and beneath that the problems which follow from it.

```
  induct-0 is down: connection refused
    To do: Its computer answers, but the station doesn't run. Start it, and read its log.
    - induct-1 has only 2 of its 3 mirrors in step
```

A problem goes beneath an alarm only if that fault explains all of it. One that outlasts the repair becomes an alarm of its own. Several nodes share an alarm in these cases:

| what they share | when |
| --- | --- |
| a switch or a power supply | All stations, a whole zone or any three can't be reached. Three eject stations fell silent within 20 s. Stations wait for each other. |
| a stop of the fleet | Most robots in service are under an emergency stop, fell silent together, or have the same fault. |
| a setting | Robots have the same trouble with a broker, or are stand-ins. |
| a jam | Blocked vehicles stand within two cells of each other. |
| a symptom | Stations report the same lagging mirror, a rival plan, undated submissions, or late parcels with no single cause. |

`skerry status --json` has each problem by itself in `problems`, and the same grouped in `alarms`. These are the problems:

| it says | means | do |
| --- | --- | --- |
| an induct station `is down` | It doesn't answer this machine. Its belt stands still. | Restart it, or [retire it](../docs/runbook.md#retire-a-station). |
| an induct station `may be down` | The site's plan has this induct station, and `endpoints.json` does not, so it was not asked. | Get the newest `endpoints.json`. |
| `without scanned_at`, `lack scanned_at` | A client sends no date, and the station [will refuse that, or does](3111-the-apis-corners.md#tasks-that-ended-long-ago). | Have the client send `scanned_at`. |
| `takes no task`, `has only … mirrors in step` | The text says what it waits for. | Look at the station that it names. |
| `is paused by an operator` | The fleet or a place [is paused](../docs/fleet-control.md). | Run `skerry resume` when you are ready. |
| a robot `has not heard the last order` | By its last report, it lacks a pause, a dispatch or the end of one. | Keep clear of it. If that lasts, bring it within radio range of another robot. |
| `needs a person at its stand` | Its stand can't identify parcels, and has stopped. | [Put the stand in order](../docs/runbook.md#a-stand-has-stopped), and enter the first parcel's barcode on the station's card. |
| `has a fault` | The [driver](../docs/drivers.md) of its belt or chute is stuck, its dock link is too slow, or a loading waits for its robot or its parcel. | Mend what it names. |
| `its berths are blocked` | Robots have long been at its dock, and none can get into a berth. | Clear the floor there. |
| `has heard a node on a rival plan` | In the last 5 minutes it has heard a robot or a station whose plan [was made apart from its own](3104-the-plan-in-full.md#what-each-mistake-meets). Such a robot can't dock. | Run `skerry plan apply`, which shows how it would join the two. |
| `runs a plan that has vehicles crawl` | [A change of lanes or owners](3107-the-rules-of-the-road-in-full.md#changing-the-floor) is half done. | Start the nodes that it names, or mark its robots as switched off. Run `skerry plan apply`. |
| `is full` | Its belt is at `queue`. | Look for silent eject stations, and for too few robots. |
| `has … parcels that no robot fetches` | Their line has not moved for 270 s. After an hour [they are diverted](3101-the-ledger-in-full.md#a-parcel-that-no-robot-fetches). | Look for robots that are flat or stopped, a blocked charger, and a jam on the belt. |
| `has been full for …`, `has … parcels that no chute can take` | [A chute is full or drained](../docs/chutes.md#full-and-drained-chutes). | Empty it, put it back in service, or redirect the parcels. |
| `has … parcels that may miss a cutoff` | They are [at risk](../docs/cutoffs.md#parcels-at-risk), or past their cutoffs and still open. | [Raise their priority](../docs/cutoffs.md#raising-a-priority), or hold their trucks. |
| `has yet to store its drain` | The drain is pending, since the eject station is down or can't write. | Restart it. |
| an eject station `is silent` | It has not reported for 50 s. | Restart it. Meanwhile, search for its name and redirect its waiting parcels. |
| an eject station `may be down` | The induct stations that it reports to are all retired, so nobody can tell. | [Remove them from the plan](../docs/changes.md#remove-or-move-a-node), and it reports to others. |
| a robot `has not been heard` | No station that answers has a report from its last 50 s. It may be dead, or at work with no report getting through. The API and the alerts call that `silent`. | Look where it was last seen, and along its way from there. |
| `has not been heard yet` | The stations started, or the plan added this node, under 50 s ago, and it has made no report. If nothing else is wrong, `skerry status` waits up to 12 s for one. | Start it, or ask again. |
| a robot `seems to block …` | It is flat, stopped, blocked or not heard, and other [solid robots](../docs/traffic.md) wait behind it, or within 15 cells. | Move it off the lanes, lines and berths. |
| a robot `is silent and may hold a grant` | For 30 s, a station has waited for it before it [grants](../docs/scanners.md#grants) crossings again. | Start it, or run `skerry plan switched-off` once its vehicle can't move. |
| `has a flat battery`, `is down to …` | Its charge is 0, or under 5% away from a charger. | Fetch it. Check the chargers. |
| `has a vehicle that …`, and the like | [Something keeps its vehicle from working](../docs/vehicles.md#when-a-vehicle-doesnt-work). | Do what it says. The robot's log has the details. |
| `is under an emergency stop` | Its vehicle says so. | Release it. |
| `has … that a robot has long been waiting to unload` | A carrier has been heard at a chute for a minute, and has not been unloaded. The chute is full, jammed or can't reach the ledger. | Empty or mend the chute, or [redirect the parcel](../docs/chutes.md#redirects). |
| `has … overdue parcels` | A carrier is late. A retired station's parcels count at the station that has taken its ledger over: list them with `induct=NAME`. | See [a stranded parcel](../docs/runbook.md#a-stranded-parcel). |

### How it knows

No robot is on the wire, and eject stations have no radio. So the news takes three ways, all of them best effort.

```
robot ── radio, hop by hop, on frames that leave anyway ──▶ the nearest induct station ─┐
robot ── dock ──▶ an induct station ────────────────────────────────────────────────────┼─ HTTP ─▶ console
robot ── dock ──▶ an eject station ── wire, with its own status ──▶ one of four inducts ┘
```

A robot reports its cell, charge and activity every 6 s, and an eject station reports every 10 s (`model/telemetry.py`). The console takes the newest that any induct station has heard.
[The journal](80-robot-status.md) has the measurements.

### Limits

- **Silence is not death.** A robot in an island with no induct station, or near one that the console can't reach, is flagged like a dead one. The console can't see islands.
  At Hallbrook that flags under 0.1% of the living robots on average, and 1% at the worst moment seen. With radios that
  reach only 10 m it flags 2%, and on `scenarios/poor-radio.toml` 9%.
- A robot's place is some seconds old, and a moving one has driven on since. A robot that has been held up for 5 s reports the cell that is taken, and is said to wait for the robot that was last seen there.
- Under a strategy that relays no reports, such as `cbba`, robots are seen only at docks, and are flagged after 10 minutes.
- A restart empties a station's table. A running console remembers, but `skerry status` then can't say where a dead robot was last seen.
- A report by radio is as trustworthy as the radio's key: a captured robot can make up another's. It can mislead people, but no node.
