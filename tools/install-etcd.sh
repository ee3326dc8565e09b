#!/bin/sh
# Usage: install-etcd.sh PREFIX
# Installs etcd unless it is on PATH: into PREFIX from conda-forge or apt, or else with dnf.
# Versions before 3.4.20 fail over slowly; see docs/replicas.md.
set -eu

command -v etcd >/dev/null && exit 0

for manager in micromamba mamba conda; do
    if command -v "$manager" >/dev/null &&
        "$manager" create --yes --quiet --prefix "$(realpath -m "$1")" \
            --override-channels --channel conda-forge "etcd>=3.4.20,<3.6"; then
        exit 0
    fi
done

sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo
if command -v apt-get >/dev/null; then
    # Installing the package would also start etcd as a service, so only its program is unpacked.
    prefix=$(realpath -m "$1")
    directory=$(mktemp -d)
    trap 'rm -rf "$directory"' EXIT
    cd "$directory"
    apt-get download --quiet etcd-server ||
        { $sudo apt-get update --quiet && apt-get download --quiet etcd-server; }
    dpkg-deb --extract etcd-server_*.deb .
    install -D usr/bin/etcd "$prefix/bin/etcd"
elif command -v dnf >/dev/null; then
    $sudo dnf install --assumeyes etcd
else
    echo "install-etcd.sh: no supported package manager; put etcd 3.4.20 or later on PATH" >&2
    exit 1
fi
