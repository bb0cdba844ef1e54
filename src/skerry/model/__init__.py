"""The types that every part of Skerry shares: names, ports, tasks and strategies."""
