# 4069. A pause on a curve stranded the vehicle

The tester of connectors found it. After a stop on a curve of 3 control points, each order had 31, and the vehicle allowed 10.

The rest of a curve was sent as a polyline. It is now the same NURBS curve, cut by inserting knots (`Line.part`), which never has more control points or knots than the layout's own. A coarser polyline would have fitted too, but it has corners and leaves the track.

The tests are `test_a_part_of_a_curve_is_that_curve`, and the one about control points beside it. It costs nothing.
