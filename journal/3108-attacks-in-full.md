# 3108. Attacks in full

This entry has each attack, what stops it, and where that is in the code. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## Threat model

### Somebody without the keys

They may listen to, record, send on and jam any link.

| they try | what happens | where |
| --- | --- | --- |
| a forged, changed, cut or oversized radio frame | Dropped and counted before it is parsed. The tag is a keyed BLAKE2b of 64 bits: at the radio's full rate, one forgery would take over three million years, or a tenth of that if the frames have the most tags that a change of key allows. | `net/radio/` |
| a recorded radio frame | Dropped if it was heard before, or is over 1 s old on the fleet's logical clock. A node that has just started, or hears a clock that is far ahead, believes it only once a neighbour echoes its random greeting. A recorded greeting is answered, so replaying many can make an idle node send about thirteen times its usual bytes. | `net/radio/transceiver.py` |
| a forged or recorded dock or wire message | Dropped and counted. The tag has 128 bits and covers sender and addressee. Each counter is accepted once, under a random ticket that a restart forgets. | `net/authenticated_channel.py` |
| a recorded signal of the interlock | It has no effect. A vehicle is held or called back only by a signal with its present one-time ticket, and a station heeds only an answer with its own nonce, and a "not moved" only once. | `transfer/interlock.py` |
| a forged or older plan | Refused: it needs the site's signature and a higher version. | `site_plan/exchange.py` |
| a forged or recorded answer to `skerry plan` or `skerry keys`, or vote | Not believed: it needs a tag that only its station's key can make, for that one request. The station counts as silent. | `site_plan/challenge.py` |
| a forged ballot, or the plan inside an overheard one | A ballot needs the site's signature, and the plan in it has none until a majority has accepted it. | `site_plan/plan_vote.py` |
| a guessed or overheard pickup token | It is of no use without its robot's key. A handover doesn't rest on it: the belt gives a parcel once. | `model/ledger_rows.py`, `induct/loading/handover.py` |
| false offers, stamps or pieces of a plan | They spoil no download: each true piece carries its path to a Merkle root that the operator has signed. Posing as a neighbour that has the plan silences the true ones for 15 s, and up to 0.7 s more for each neighbour. False requests for pieces get at most a tenth of the air, and false stamps of an older plan about a fifth, at Hallbrook. | `site_plan/seal.py`, `transfer.py`, `exchange.py` |
| HTTP without a token | 401 before the body is read. Every listener, the console's too, has [one set of limits](3102-every-bound.md#http) from the accept to the close. A flood of connections pushes out its own, and none that has shown a token. | `runtime/api/middleware.py`, `http_server/` |
| a revoked token | 401. It is checked on arrival, before the request acts, before the answer and during a stream. A station that has just started answers 503 until [its plan is confirmed](3104-the-plan-in-full.md#a-plan-is-confirmed-at-each-start). | `runtime/api/middleware.py`, `induct/membership/plan_confirmation.py` |

What they still can do:

- **Read.** Radio, dock and wire are authenticated, not encrypted. Barcodes, positions, the plan and the ledgers'
  rows can be overheard. So can an API token, unless TLS is on, and it is off until you configure it.
  `/metrics`, `/healthz`, `/readyz` and `/openapi.json` need no token. Without one they show no barcode and no destination.
- **Slow things down.** Jamming or flooding a link is a fault like any other: it costs time, and never a right
  answer. To delay a plan, and so a revocation, takes a flood that fills the link or the processor.
  There is no rate limit, so a host on the wired network can make a station's answers slow.
- **Relay.** Nothing measures distance. A repeater makes far nodes neighbours, and a frame held back for under
  a second is a late frame.
- **Replay across a restart of the whole fleet.** The logical clock then starts again, so under the same key a
  recorded frame is fresh once more for the two seconds in which the clock passes its old value. So it is, too, in an
  island whose clock is behind. Its claims then stand until their leases end. That costs driving, never a parcel.

### A captured robot

Whoever takes a robot has its own key and the radio's. `tests/runtime/test_captured_robot.py` holds those, and
attacks a running site on every link.

**On the wire** they can do nothing. No station has a wire key for a robot, and a robot can't work out the key
of two stations. So they can't write a row, forge a receipt, void a token or retire a station.

**At a dock** they can speak only as that robot. They can't take a parcel in another's name, nor pose as a station
to another robot. They can overhear labels, and the salts from which tokens are made, so neither proves anything.
A robot's word counts only where the station that should know can't say (`induct/outcomes/delivery.py`, `tests/induct/test_false_robot.py`):

| they say | what happens |
| --- | --- |
| `Arrived`, with a parcel that is on its belt, or was loaded onto another robot | They are turned away. Any mirror can do that, since a carrier is committed before its loading. |
| `Arrived`, with a parcel whose loading onto this robot is in doubt | The parcel counts as picked up, as it would if their vehicle had said so. |
| `Arrived`, saying that its chute is silent | It is sent to another of the task's own chutes, or its overflow. Like any `Arrived` of a parcel's own carrier, that renews its lease, for 70 minutes at most. |
| `Dropped` | The eject station is asked. It counts only if that station has had a permit, and can't tell what came of it or is silent for 1.5 s. |
| `Rejected` | It ends no task, and decides no outcome. Nor does `Arrived` with a parcel that the eject station may have taken before a crash: that task ends `unconfirmed`, never `carrier_lost`. |

The stand-in dock link is UDP, and only the robot's own software keeps it short, so with it "at a dock" means at every dock at once. As that robot they can:

- collect parcels and keep them. Each is handed over once, and ends `undeliverable` with that robot's name on it;
- **get `delivered` for a parcel that they brought to its chute and kept**, where the chute has no sensor of its own
  and takes the vehicle's word, as the stand-in does, or where the eject station had a permit and then crashed or fell silent;
- deny a pick or a drop, or claim a pick that it was offered and never made, where the belt or chute has no sensor. That parcel goes to no other robot and can't be cancelled, and its task ends `unconfirmed`, up to 30 minutes later than others. Enough of those fill a belt or stop a chute, until 15 s after the robot is revoked;
- state a false speed, which stretches the time allowed for their trip to that of 0.1 m/s at most, and only until they are revoked;
- report an emergency stop, which puts off lost parcels' outcomes by up to 30 minutes.

**On the radio** all members share one key, since a signature on each frame would cost more than all else that a
robot does. So they can bid in any robot's name, announce parcels that don't exist, close real ones, and send false
positions to the console. That can draw the fleet to the wrong places, stall the auction, or [pause other robots](../docs/fleet-control.md). Promises 3, 4 and 5
are void until the robot is revoked. False status reports can put off a lost parcel's outcome by up to 35 minutes. The ledgers take nothing else from the radio, so no task is lost, picked up twice or
given a false outcome. A frame doesn't show which robot forged it.

[Revoking it](../docs/changes.md#revoke-a-robot) takes one command and no stop. A station that has the new plan has no key
for it, and forgets the drops that it reported. The radio's key changes, and each robot drops frames under the old one from when the plan reaches it.
So for the seconds in which the plan spreads, nodes with it and nodes without it are two islands, and promises 3 and 4 hold only within each.
With the key, a node forgets every advert that it has heard, and every listing but that of its own belt. Each running station then spreads its listing anew, and overrules what was forged in its name. A forged bid on its parcels ends with its lease.
A robot that no plan reaches, in an island with the captured one, goes on believing it until it meets the others.
The command fails unless a majority of the induct stations has agreed, and names each station that it did not reach. It exits with 3 if an induct station is among them.

`skerry keys rotate --now` ends the radio's key in the same way, and so does a plan that removes an induct station or gives one a new key. After any other change of the radio's key, as when `plan apply` removes a robot, the old key is still believed for a minute, and what was forged under it is not forgotten.

A revocation is for good. Every later plan lists a hash of each token and node's key that the site has given up, and a node refuses
a plan that brings one back or drops it from the list. So an old copy of the operator's folder revives nothing.

### Other captures

| taken | gives | remedy |
| --- | --- | --- |
| an eject station | A place on the wire, under its own name: false receipts and voids for the parcels that are sent to it. Stations also believe what it passes on from robots. It can put off the outcomes of the tasks that are sent to it, [for a little over two hours at most](3102-every-bound.md#waits). It can stop no other node. If it is the only eject station, or the site has only one or two induct stations and mirrors, it can make a ledger say `lost` when one of its replicas starts. It sees the [latest row](3101-the-ledger-in-full.md#checkpoints) of some ledgers, without its token. If it is the site's only other station, it can have the induct station answer 503, but that still takes the plan that ends its key. | `skerry keys new`, or remove it |
| an induct station | The ledgers that it holds, in which it can write any row, and the radio's key. It can drain and retire others, and add tasks and outcomes to any ledger, by offering them as a closed copy. No promise holds. One that is retired can still add ended tasks and outcomes in that way, and make a ledger say `lost`, until the plan removes it. | the same |
| a mirror without a belt | The same, but for the radio's key and the dock links. | the same |
| `plan.key` | Everything, to whoever can reach any link. | None: make a new site. |
| the site's folder | That, and any node's key that was left in it. | |
| an API token | What its role allows. | Delete it from `site.toml`, and apply. |
| a disk, with no key on it | Barcodes, outcomes and salts. Nothing on it is encrypted. Its checksums find damage, not tampering. | |
| a Modbus controller, or its network | What its stations believe of their belts and chutes, and so those parcels' outcomes. | |
| a vehicle's MQTT broker | That vehicle, and what its robot believes of it. Keep the broker on the vehicle, or use its password and TLS. | |

Skerry is no safety system. Stopping for people is the vehicle's job.
