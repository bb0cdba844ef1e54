"""One check for each promise. Each looks for a counter-example."""
