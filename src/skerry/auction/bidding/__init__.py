"""Which parcels a robot claims: `bundle` holds them in order, and `selection` picks the next."""
