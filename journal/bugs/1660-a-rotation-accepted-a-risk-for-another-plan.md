# 1660. A change of keys accepted `no-robot` for another command's plan

## How it showed
It was a tester's lead, which the test below confirmed. `keys rotate` completed an abandoned plan that took away the only capability that a waiting parcel could use, with no objection.

## Cause
Only the operator accepts the risks of a plan that was abandoned. The key commands added `no-robot` to the operator's own flags.

## Fix
The review of a key command's own draft accepts that risk, and nothing else does.

## Test
`test_a_change_of_keys_accepts_no_risk_for_an_abandoned_plan`.

## Cost
A revocation that meets such a plan needs `--accept no-robot`, and says so.
