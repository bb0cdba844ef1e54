# 4122. Two mirrors that were behind kept each other out

## How it showed
It was found by the tester of limits. Two of six stations had to fetch a large ledger over a slow wire. After 120 s and 28 generations, neither was in step.

## Cause
Each one's request to be let in formed a generation without the other, which was busy. That one then threw away what it had fetched, so the fall-back cost more than what it replaced.

## Fix
What has been fetched is the base of the next fetch. A fetch checks every range against the source's digest, so any base is safe.

Having a proposer wait for a member that is installing was the other way. It would let one slow mirror hold up every recovery.

## Test
`tests/ledger/test_two_mirrors_behind.py`.

## Cost
A replica keeps a second table of the ledger's rows until it is let in.
