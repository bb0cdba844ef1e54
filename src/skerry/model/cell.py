"""A *cell* is a place on the floor, by its number. It is apart from `ground.py`, which imports NumPy."""

Cell = int
