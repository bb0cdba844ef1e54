"""What an operator's commands do to a site's folder and its plan. No node imports this."""
