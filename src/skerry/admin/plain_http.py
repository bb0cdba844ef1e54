"""Which stations would be sent API tokens in clear, where others can listen."""

from collections.abc import Mapping
from urllib.parse import urlsplit

from skerry.admin.locations import is_loopback
from skerry.model.node_names import id_of, in_words

PLAIN_HTTP = "plain-http"
"""The risk by which an operator allows that."""


def why_tokens_leak(urls: Mapping[str, str]) -> str:
    """`urls` are by station. Empty if none leaks. Beside stations with TLS, even loopback is an oversight."""
    plain = {name: urlsplit(url).hostname or "" for name, url in urls.items() if url.startswith("http:")}
    has_tls = len(plain) < len(urls)
    leaking = [id_of(name) for name, host in plain.items() if has_tls or not is_loopback(host)]
    return f"API tokens would go unencrypted to {in_words(leaking)}, without TLS" if leaking else ""
