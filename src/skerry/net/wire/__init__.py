"""The wired network between stations, and what they say to each other on it."""
