# 4001. A parcel that fell before or in its drop read `delivered`

The tester of connectors found it, with default settings. The vehicle showed an empty deck while its drop was `WAITING`, or ended the drop `FAILED`.

`Lifts.is_done` took an empty deck for a delivery at any stage. [A table](../4300-a-delivery-needs-a-sound-history.md) now names the histories that deliver. That entry has the cost, and also ends 1129 and 2005.

The tests are `test_histories_of_a_drop.py` and `test_what_stays_aboard.py` in `tests/vehicles`.
