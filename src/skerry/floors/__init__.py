"""The floor as a grid or a graph, the files that describe it, its layout, and the ways across it."""
