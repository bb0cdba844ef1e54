# 1841. The checker forgot a blocked head's earlier chutes

## How it showed
The fuzzer's seed 500743131 failed at commit 5e405653. A blocked head was redirected from one full chute to another, and was rightly diverted `blocked_head_s` after its first wait began.

## Cause
The checker judged the whole wait by the parcel's last chutes. So it also counted time in which the parcel still had an earlier chute that was open.

## Fix
Each instant is judged by the chutes that the parcel may have had then.

## Test
`test_a_redirect_to_another_full_chute_does_not_end_a_heads_wait` has both mistakes.

## Cost
None.
