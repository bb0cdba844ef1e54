# 4072. Refused orders were not shown under traffic control

The tester of connectors found it. A vehicle refused 40 orders, and showed no fault.

Refused orders and lost cancels shared one count, which the cancel after each refusal set back to 0. They are now counted apart, and refusals end only when the vehicle takes an order, or comes back from an error or a person's hands.

The test is `test_refusals_are_shown_under_traffic_control`. It costs nothing.
