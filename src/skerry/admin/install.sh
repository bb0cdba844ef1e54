#!/bin/sh
# Installs the nodes of the bundle that this script is in (`skerry bundle`), and starts them. Run it as root.
# It keeps their disks, and restarts none that is running, so it is safe to repeat with a newer bundle.
# It refuses an older bundle, and one of another computer or site.
# With DESTDIR set, it only copies the files under that folder, as for a machine's image.
set -eu
cd "$(dirname "$0")"
state=${DESTDIR:-}/var/lib/skerry
units=${DESTDIR:-}/etc/systemd/system

if [ -z "${DESTDIR:-}" ]; then
    if [ ! -x /opt/skerry/bin/skerry ]; then
        echo "Install Skerry first: python3 -m venv /opt/skerry && /opt/skerry/bin/pip install skerry-*.whl" >&2
        exit 2
    fi
    /opt/skerry/bin/skerry before-install site "$state"
    id skerry > /dev/null 2>&1 || useradd --system skerry
fi

install -d "$units"
install -m 644 skerry@.service skerry.target "$units"
install -d -m 700 "$state"
cp -R site/. "$state"
[ -z "${DESTDIR:-}" ] || exit 0

chown -R skerry "$state"
systemctl daemon-reload
systemctl enable --now skerry.target
