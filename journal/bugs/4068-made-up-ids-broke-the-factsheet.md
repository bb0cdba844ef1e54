# 4068. Skerry's own node ids broke the factsheet

The tester of connectors found it. On a layout whose ids were numbers or UUIDs, a cell inside an edge was named `101.1`, and the vehicle refused every order.

Only a grid's made-up ids kept to the factsheet. `Chart._id_of` now replaces any that the vehicle doesn't take by a number of nine digits that the layout doesn't use. A serial from `Ids.new` would not do, since the vehicle reports the id back, and a restarted robot has to know the cell by it.

The test is `test_a_node_between_the_layouts_own_has_an_id_that_fits`. It costs nothing.
