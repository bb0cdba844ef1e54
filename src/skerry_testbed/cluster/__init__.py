"""What a run needs to spread over several machines, and to survive the loss of any of them."""
