# 4040. A token went in clear to added mirrors

## How it showed
The tester of the operator's tools gave every induct station TLS in an inventory. `init` added mirrors without it, and a relay before one of them saw the operator's token.

## Cause
Each station's scheme came from its own row, and nothing looked at the site as a whole.

## Fix
`admin/plain_http.py` names the stations that would leak: those beyond loopback, and any beside stations with TLS. `init` and every change of the plan refuse them without `--accept plain-http`, and so does a console that is to listen beyond loopback.

## Test
`tests/admin/test_tokens_stay_private.py`.

## Cost
A site on a trusted network says that word once.
