# 4071. A FATAL error that named its order was ignored

The tester of connectors found it. A vehicle of 3.0 reported FATAL with an `orderId`, was given a loading, and was out of service even after it was mended.

The driver excused any FATAL error that looked like an order's, since many vehicles of version 2 report a failed route so. `fatal_errors.py` now excuses only version 2's own error types in version 3. In any version the excuse ends once the vehicle has refused orders under that error.

My first try waited for three refusals. But a lift is ordered only once, so for a lift one refusal has to count.

The test is `test_a_fatal_error_that_names_an_order_needs_a_person`. A vehicle of version 2 may still be given one loading before its error is believed.
