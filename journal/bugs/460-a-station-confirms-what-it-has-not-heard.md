# 460. A station confirms a listing that it has not heard

Fixed, by the rules in [journal 170](../170-spreading-a-radio-key.md). The rest of this entry is from before that. It is what the fix of [bug 436](436-forged-parcels-wake-later.md) leaves.

## How it showed
It was found by reasoning, and shown in a story. A captured robot forges a parcel in one island. The key changes, and the parcel's station, in another island, confirms its listing. It then goes down, and the islands meet. Robots bid for the forged parcel.

## Cause
A confirmation says that the station has spoken under the new key, and not which records it had heard. Of two islands' bitmaps the later wins, which may be the station's.

## Test
`test_a_forged_parcel_draws_no_robot_if_its_station_went_down_after_the_revocation` in `tests/auction/test_revocation.py`, an expected failure.

## What was tried and failed
Nothing was built. Three ways were weighed.

| way | why not |
| --- | --- |
| A node that doubts a station takes only a fresh confirmation, and else renews the doubt. | On a floor that is always splitting, each merge would renew it, for ever. |
| A station begins a new epoch with the key, and confirms only that. | A forger can work out the next epoch. And every claim would change, also in a halt. |
| A listing that has been doubted for some seconds is removed. | It narrows the bug to islands that meet within those seconds, and is the one to try. It is a fourth exception to "keep the greater record". |
