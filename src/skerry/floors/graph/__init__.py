"""A floor that is a graph: nodes anywhere, joined by one-way edges of any length and shape.

Each node is a cell, and a long edge has *inner cells* about `cell_m` apart. So the rest of Skerry goes on
counting in cells, and several solid robots can share an edge. journal/300-a-graph-of-cells.md says why.

    tracks      the nodes and edges, as a site's plan stores them
    curves      the line along which an edge runs
    numbering   gives out the cells, so that each keeps its number when the graph is edited
    network     turns the tracks into tables of steps and turns
    search      finds the cheapest ways to a goal
    touching    finds the cells that are too close for two vehicles
    ground      answers the floor's questions from all these
"""

from skerry.floors.graph.ground import Graph
from skerry.floors.graph.tracks import Action, Edge, Node, Tracks, Trajectory

__all__ = ["Action", "Edge", "Graph", "Node", "Tracks", "Trajectory"]
