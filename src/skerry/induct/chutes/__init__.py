"""Which chutes can take a parcel, and which of them each parcel is bound for."""
