"""The dashboard: the console's page, showing an emulated fleet as it runs, or a recorded run again.

It only watches. `history_tail` follows the run's history, `playback` keeps it by the second, `server`
asks the API as any client would, and `promise_status` runs the checker now and then. All of that happens only
while a page is open, and nothing in the fleet knows of it. The buttons go to the run's control endpoint, with
the visitor's own token.
"""
