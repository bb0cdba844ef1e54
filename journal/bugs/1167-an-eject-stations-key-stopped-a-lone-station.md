# 1167. An eject station's key could stop a lone induct station

## How it showed
[Bug 100](100-an-eject-station-stops-any-node.md) had left it open. On a site of one induct and one eject station, one packet under the latter's key ended the former with status 2. It could then not take the plan that ends that key.

## Cause
No single eject station may stop another node. The site's only other station was an exception, since nobody else can tell an old copy of its successor.

## Fix
Such a station runs on, but its plan counts as unconfirmed, so it answers clients 503. That ends when the eject station answers it again, which that never does for an old copy.
A true warning and a forged one are the same packet. So a thief who keeps sending it keeps the station refusing, until the key is replaced.

Two other rows were checked against the threat model by reading, and it states both. A captured robot's word counts at a chute with no sensor, and it can forge bids. A radio key that is changed gently is believed for another minute.

## Test
`test_nor_can_a_sites_only_one_stop_its_lone_induct_station` and the test after it in `tests/net/test_stolen_keys.py`, both seen to fail without the fix. They replace the case in `tests/site_plan/test_exchange.py` that expected the stop.

## Cost
On such a site, a person has to switch an old copy off. It logs `second_copy`.

## What was tried and failed
Nothing failed.
