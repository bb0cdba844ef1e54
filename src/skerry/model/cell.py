"""A place on the floor, as tasks, reports and ports name it. `floors/` says where each cell lies."""

Cell = int
