"""The words that every part of Skerry shares: names, the floor, ports, orders and strategies."""
