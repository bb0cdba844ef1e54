# 129. A client that closes its half gets no answer

## How it showed
`GET /healthz`, followed by a shutdown of the sending half, got no answer in five tries of five. Before the fixes for bugs 35 and 44 it got 200. A submission that was sent so had always been saved and not answered.

## Cause
The end of the client's data closed the connection. That had been hidden for answers that took no turn of the event loop, and strangers now wait for one.

## Fix
Without TLS, a lone request whose answer has not begun is still answered, within 10 s. A stream is ended as it begins.

## Test
`test_a_client_that_has_closed_its_half_gets_its_answer_but_no_stream`, seen to fail without the fix, and the test after it.

## Cost
That one request also runs on if its client has really gone, since TCP shows no difference. It counts among the 512 connections meanwhile.

## What was tried and failed
Nothing.

## Attempt to break it
On real sockets, a half-closed request was answered with a chunked body, in HTTP/1.0, and with a stray line after it. Of 1,500 that never end, at most 513 ran at once, another client was served, and none was left after the deadline. Two pipelined requests that are followed by a half close get no answer.
