"""The wired network between stations: what they say to each other, and what a ledger is made of."""
