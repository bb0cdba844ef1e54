# 137. The room in format 3

## The problem
Several chutes, requirements, traffic and faster gossip each need new fields or messages. A format for each would stop every site four times. And a reader treated an added field in three ways: it dropped one in a `Row` silently, and rejected one in `Terms` or `Equipment`.

## How a field is added
Format 3 says how things are framed and signed. What may be said is the plan's *protocol level*, which is 1 in version 0.3.0.

1. A new field goes last, and its default means what was meant before. A new message gets an unused tag.
2. It has its default, and the message is not sent, until the plan's level has it. A request that needs it gets 422 until then.
3. The release that adds it raises `PROTOCOL_LEVEL`, and lets `plan apply` raise the plan's once every station's stamp has that `highest_level`. A robot on the earlier release refuses that plan, and logs the remedy. Nothing can raise a level yet, since there is only one.

So nothing is rejected, since `Row`, `Terms`, `Route`, `Label` and the messages skip fields that they lack. And nothing is dropped: on a link such a field has only its default, and a disk is refused by any earlier release than the last that opened it.

`Equipment`, `BatteryModel`, `RadioSettings` and `ApiToken` refuse unknown keys, because they also read `site.toml`. A field that is added to them defaults to `msgspec.UNSET`, which is never encoded.

| option | why not |
| --- | --- |
| Each record keeps the fields that it doesn't know | A replica can't join a field that it doesn't know, so two copies would never be equal. |
| Writers leave out trailing defaults, and readers refuse the rest | msgspec 0.23 encoded every field of an array-like struct, in spite of `omit_defaults`. |
| Add the fields now | Unused fields would be guesses that disks then keep. |

## What goes where
None of this is built.

| record | new fields | join or rule |
| --- | --- | --- |
| `Terms` | `alternatives: tuple[NodeId, ...] = ()`, `overflow: NodeId = NOBODY`, `destination: str = ""`, `requires: tuple[str, ...] = ()` | They never change. `eject` stays the first chute, so an old row is a list of one. Requirements are names, so that no plan can change their meaning. |
| `Route` | `alternatives`, `overflow`, and `redirects: int = 0` | The higher version wins, whole. The sequencer's choice of another chute raises the version as a redirect does, so a token is still void at one station at a time. `redirects` counts only the client's, for stamps. |
| `Row` | `permit_routes: tuple[tuple[int, NodeId], ...] = ()`, `dropped_at: NodeId = NOBODY` | The union of the route versions and chutes that had a permit. A task takes another chute only once the last one's permits are accounted for. `dropped_at` is the chute of the receipt, and `NOBODY` means `eject`. |
| `Label`, on belts and decks too | `route: int = 0` | `eject` is the chute of that route version. `UnloadRequest`, `Receipt` and their acknowledgements carry a label, so they name both. |
| `UnloadPermit` | `route: int = 0`, `instead: NodeId = NOBODY` | A permit holds for one route. A refusal can name the chute to go to. |
| tombstones | none | They already have the outcome's chute. |
| `Member` | `capabilities: tuple[str, ...] = ()`, `zones: tuple[str, ...] = ()` | It omits defaults. No zones means everywhere. |
| `SitePlan` | `capabilities: tuple[str, ...] = ()`, `zones: Mapping[str, tuple[Cell, ...]] = {}` | The first only grows. A name's place in it is its bit on the radio. |
| `ServiceState` | none | A chute's drain is the state of an eject station. It is a `NamedTuple`, and stays as it is. |

**Gossip.** A claim's 25 bytes and its mask stay. A parcel's requirements are a new record, keyed by the same slot and version and written only by the station, in a new last field of `codec.Message`. New kinds of advert go in another last field, each with a first byte that says its kind, since today's are told apart by their length. Both enter the digest only at the new level. A different claim record altogether would also be a new field, used from the plan that raises the level, as a new radio key is.

**Traffic.** Its frames stay out of the claim table, and out of the digest. They begin with a mark of their own in the sender's place, as a plan's frames do (`NOBODY` is no sender), followed by an ordinary tagged frame under a key of their own. The radio's filter wakes a node for that mark whatever the digest.

**Capacities that stay.** Node ids have 16 bits, belts 256 slots, and a robot's activity three bits. A robot that waits in traffic says so in its traffic frame.
