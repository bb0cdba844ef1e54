"""The parcels on the station's belt, and their handover to robots."""
