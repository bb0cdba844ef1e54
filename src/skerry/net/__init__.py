"""The three links (radio, dock and wire), and the messages that are sent on each."""
