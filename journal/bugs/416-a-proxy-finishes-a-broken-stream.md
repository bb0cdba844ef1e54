# 416. Behind two proxies, a broken stream passed for whole

## How it showed
A tester who followed up the others' leads found it, on real processes. With two stock nginx proxies in a row, `outcomes(follow=False)` ended with no error after 18 to 57 outcomes of 3,000.

## Cause
Only HTTP's last chunk said that the stream had caught up. The inner proxy spoke HTTP/1.0, which has none, and the outer one added it.

## Fix
The stream ends with the comment `: caught up`, and the client requires that.

## Test
`test_a_stream_that_a_proxy_has_finished_is_not_taken_for_whole` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
The client can't finish such a stream from a station of the earlier release.

## What was tried and failed
Nothing.

## Attempt to break it
A tester only read the fix, and found nothing.
