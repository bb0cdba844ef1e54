# 4224. A chute whose dock link was dead swallowed the fleet

The tester of clients and connectors found it. The chute answered on the wire, so robots were loaded for it, and status called it in service.

Only the wire decided whether a chute was silent. A ledger that hears a carrier's complaint now passes it on to that chute. The chute counts as full if no robot has answered it for a minute, in which it has been running ([the design](../4450-one-rule-for-a-blocked-chute.md)).

Robots that are loaded before the first complaint, or during a trial, still wait there until their patience ends.

The test is `test_no_robot_is_loaded_for_a_chute_whose_dock_link_is_dead`.
