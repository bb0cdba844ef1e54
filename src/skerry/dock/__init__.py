"""The short link between a station and the robots on its cell."""
