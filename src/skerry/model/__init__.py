"""The types that every part of Skerry shares: names, the floor, ports, tasks and strategies."""
