"""How many robots a floor needs, for a load and a wanted belt wait.

`search` chooses the fleets to try, `tries` simulates them, and `answer` gives the words and the plot.
"""
