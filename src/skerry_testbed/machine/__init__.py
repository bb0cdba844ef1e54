"""What all the processes of a run share on one machine."""
