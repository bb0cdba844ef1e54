# 1161. The MQTT thread died, and the robot never connected again

## How it showed
The tester of the connectors had a broker answer with return code 1 and then restart. The robot ran on unconnected.

## Cause
No message may stop a thread unnoticed. Paho falls back to MQTT 3.1 at that code, and raises in its own thread if the port is closed by then. Nothing watched that thread. A client that had fallen back also kept to 3.1 for good.

## Fix
The client says when its thread ends, and the robot then makes a new one, at most every 2 s. Each refusal ends the client too. A message whose topic is not UTF-8 is dropped, since reading that topic raises.

## Test
`test_a_broker_that_refuses_the_version_and_then_restarts_is_tried_again` and `test_so_is_one_that_sends_nonsense` in `tests/vehicles/test_brokers.py`. The first was seen to fail without the fix.

## Cost
Nothing while the broker is sound.

## What was tried and failed
Nothing failed.
