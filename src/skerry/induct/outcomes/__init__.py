"""How a task ends once its parcel has left the belt: permits, receipts, and parcels that never arrive."""
