# 1185. The client fails once the main thread has ended

## How it showed

The tester of the clients found it. Worker threads got `RuntimeError` from `submit_many`, `find`, `status` and `outcomes`.

## Cause

`ThreadPoolExecutor` takes no work once the main thread has ended.

## Fix

All of the client's threads come from `client/threads.py`, which uses plain ones.

## Test

`test_the_client_works_on_after_the_main_thread_has_ended` in `tests/client/test_stopped_readers.py`.

## Cost

None: each call had a pool of its own before.

## What was tried and failed

Nothing.
