# 1323. Many header fields get no answer

## How it showed

The tester of the promises found it. A short request with 101 header fields had its connection closed, which tells a client to repeat it.

## Cause

The fields were counted after the parser had handed the request on, when no refusal can be sent any more.

## Fix

They are counted as the head ends.

## Test

`test_each_part_of_a_request_is_bounded` in `tests/runtime/test_connection_limits.py`.

## Cost

One comparison for each request.

## What was tried and failed

Nothing.
