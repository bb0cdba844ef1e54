# 1141. An advert from another plan crashed an induct station

## How it showed
The fuzzer found it with seed 160861289, and the reviewer of the design traced it. A plan cut three chargers to one, and a station died in `Advice.unpack`. A captured robot could have sent the same advert at will.

## Cause
The rule is that an id keeps its meaning across plans, and that no message stops a node. The ids of standing by a station followed those of the chargers, so news of a charger that was still travelling arrived under a station's id for advice. The table told the kinds apart by length alone, and held it there.

## Fix
Ids of standing by count down from the last id, by the station's number, so no plan moves them. The table takes an advert's kind from the range of its id, and holds nothing but advice in that range.

Chargers are still numbered by their place in the floor's list. So news that a dead robot holds one can pass to another as a plan changes, for ten minutes at most.

## Test
`tests/auction/test_stray_adverts.py`. Its eight cases fail without the fix. Six of them give a running fleet 1,500 random adverts each, under the ids of three plans. Sixty such seeds found no other crash.
`tests/net/test_stray_messages.py` does the like for the docks, the wire and the interlock, and found no crash. Random messages alone missed the faults that were planted to try it, so it also puts strangers into true messages. That showed three planted crashes. It changes no plan while it runs.

## Cost
None: adverts are as long as before. The radio's format changes.
