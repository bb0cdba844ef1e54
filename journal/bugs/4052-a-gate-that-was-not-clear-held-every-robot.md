# 4052. A chute that was not clear held every robot

The tester of transfers found it. A controller said that no transfer may begin, and belts went on loading robots for that chute. Status named no chute.

Only a full sensor or a drain made a chute blocked. A gate that has not been clear for 20 s now does too ([the design](../4450-one-rule-for-a-blocked-chute.md)). An emergency stop may shut every gate, so a chute's fault ends no parcel during one.

The test is `test_parcels_go_round_a_gate_that_is_not_clear_until_it_is`.
