# 1849. The check of recovery fails sound sites

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 560410097, 560418089 and 560412059. The fuzzer's check of recovery fails a sound site, with `never reopens` or `not delivered`.

## Cause
In the first two, the client's last reading drops its request for a drain's end, and `LoadClient.resume` does not ask again. In the third, the `Rerouter` still runs, and redirects the check's own task to a full chute. It does so in 560918009 too.

## Fix
The client goes on with the operator's requests after the last reading ([2010](2010-the-fuzzers-operator-stops-asking.md)). The `Rerouter` is stopped before the check, whose premise is that all faults have ended.

## Test
`tests/fuzz/test_open_seeds.py`. At 0.4.0 all four seeds fail, and pass with these two changes alone.

## Cost
None.
