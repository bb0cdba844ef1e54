"""The page that shows a hub's floor, and `skerry console`, which feeds it from a real site.

`page_model` is what the page is told, and `server` serves that from any `PageSource`. A site's source is
`site_view`, which asks the stations' API like any other client, and reads the tasks with `task_poller`.
`site_server` lets visitors in, and passes their commands on with their own tokens. An emulated run has
another source, the test bed's `dashboard`. No node knows of any of this.
"""
