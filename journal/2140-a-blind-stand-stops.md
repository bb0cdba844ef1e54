# 2140. A blind stand stops

## The problem
At a first-in, first-out stand with no sensor or scanner, only the order shows which parcel a pick gets. Three bugs came from going on without proof that the last parcel had left: [1920](bugs/1920-a-stand-that-has-lost-a-parcel-goes-on.md), [1927](bugs/1927-a-stand-goes-on-after-a-loading-in-doubt.md) and [2003](bugs/2003-a-stand-gives-a-diverted-parcel-to-the-next-pick.md). One slip shifts every later parcel by one, and each then reads `delivered` in another's chute.

## The design
`induct/loading/blind_stand.py` lists the tasks whose pickup is not proven, by serial. If the first has ended, the stand stops until a person names the head. The ledger's header has two serials: up to which one parcels may be in front, and up to which one a person has said that none is. The first is also the stop's name.

## The options
| question | chosen | rejected, and why |
| --- | --- | --- |
| Stop, or mark the later parcels? | Stop. | The marks of [1802](bugs/1802-a-repeated-pick-gets-the-next-parcel.md) kept outcomes true, but parcels still went down wrong chutes, and the marks ended too soon (1927). |
| When does a cancel in mid-line stop it? | When its turn comes. | A first trial stopped at once. But a word about the head proves nothing about a parcel behind it, so that cancel would have been forgotten while its parcel was still there. It also held up the parcels ahead for nothing. |
| What if the person names a later parcel? | 409, with what to do. | Ending the skipped tasks saves a cancel. But a slip of the scanner would then give up a parcel that is on the stand, and shift all the others. "Empty" would also race with a task that is being saved. |
| What names a stop? | The last serial that it covers. | With a count of stops, "empty" could cover a parcel that was put on and cancelled after the person had looked. |
| Does `skerry stand` look the stop up? | No: `--stop` is required. | The number has to be from before the person looked. |
| When is a failed pick given up? | As soon as its vehicle says so. | The first version waited for `give_up_s`, so the stand stood for 270 s before anybody was called. |
| Is a stand with only a sensor blind? | Yes. | The first version exempted every belt with a sensor. But a sensor takes no cancelled parcel off, so the next pick got it. |
| Does a late delivery end a stop? | No. | Somebody may already be moving parcels. |

The bit that held the marks keeps its value, as `Evidence.MISTAKEN`. So a task that 0.4.0 has marked still never reads `delivered`, and no migration step is needed. Nothing passes it on to later tasks any more.

## Cost
- Each run of cancelled or diverted parcels needs one word, even if they were taken off long before.
- A pick that fails, or that a restart cuts short, ends `unconfirmed` though its parcel may not have moved.
- With no load sensor and no `trust_lifts`, the stand loads one parcel for each trip to a chute.
- A belt that is no blind stand pays one call at each turn. A blind one sorts its line, which has the waiting tasks and the ended ones among them.

## What remains unknowable
Skerry can't notice a stand that is filled out of order, a parcel that is taken off with no cancel, or a false word. A vehicle whose robot has died in a pick may finish that pick after the word, so the person is told to move it first.
