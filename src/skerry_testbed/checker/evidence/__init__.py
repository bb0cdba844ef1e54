"""A history, indexed for the questions that the promises and the metrics ask."""
