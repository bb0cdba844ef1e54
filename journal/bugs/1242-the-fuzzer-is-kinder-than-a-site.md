# 1242. The fuzzer was kinder than a real site (partly fixed)

## How it showed
The reviewer of the design found that no seed took the paths of a Modbus belt, and that the checker excused bug 1142.

## Cause
Emulated belts had no sensor and never took a parcel back, and every parcel came at once.

## Fix
Emulated belts now see their parcels, and the checker's excuse holds only for a belt that can't. The seeds from 140,000,000 have belts that withdraw parcels and lose their files, and parcels that come late or never.

## What is open
- No kind of seed aims at slow or restarting controllers, orderly restarts, single cut links, or slow robots with distant chutes.
- Nobody has shown that a campaign finds bug 1144 or 1147 once its fix is taken out.
- Promises 3, 4, 5 and 7 still go unjudged in most trials that change the plan, and so do promise 8's delays after the first change.

## Test
`tests/fuzz/test_belt_cases.py` plants bugs 1101, 1105 and 1142, and the new seeds catch each.

## Cost
A campaign has more seeds. The product is unchanged.
