"""VDA 5050 as a chassis: each Skerry robot is the master control of its own vehicle."""
