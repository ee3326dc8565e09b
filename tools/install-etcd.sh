#!/bin/sh
# Usage: install-etcd.sh PREFIX
# Installs etcd unless it is on PATH: into PREFIX from conda-forge, or else as a system package.
# Versions before 3.4.20 fail over slowly; see docs/replicas.md.
set -eu

command -v etcd >/dev/null && exit 0

for manager in micromamba mamba conda; do
    if command -v "$manager" >/dev/null &&
        "$manager" create --yes --quiet --prefix "$(realpath -m "$1")" \
            --override-channels --channel conda-forge "etcd>=3.4.20"; then
        exit 0
    fi
done

sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo
if command -v apt-get >/dev/null; then
    $sudo apt-get update --quiet
    $sudo apt-get install --yes --quiet etcd-server
elif command -v dnf >/dev/null; then
    $sudo dnf install --assumeyes etcd
else
    echo "install-etcd.sh: no supported package manager; put etcd 3.4.20 or later on PATH" >&2
    exit 1
fi
