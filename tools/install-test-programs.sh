#!/bin/sh
# Usage: install-test-programs.sh PREFIX
# Installs what is not on PATH: MediaMTX from conda-forge, and Chromium, its driver and promtool
# with apt.
set -eu

sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo
is_missing() { ! command -v "$1" >/dev/null; }

prefix=$(realpath -m "$1")
for manager in micromamba mamba conda; do
    if is_missing mediamtx && [ ! -x "$prefix/bin/mediamtx" ] && ! is_missing "$manager"; then
        "$manager" create --yes --quiet --prefix "$prefix/mediamtx" \
            --override-channels --channel conda-forge mediamtx
        install -D "$prefix/mediamtx/bin/mediamtx" "$prefix/bin/mediamtx"
    fi
done

is_missing chromedriver || is_missing promtool || exit 0
if is_missing apt-get; then
    echo "install-test-programs.sh: put chromium, chromedriver and promtool on PATH" >&2
    exit 1
fi
$sudo apt-get update --quiet
if is_missing chromedriver; then
    $sudo env DEBIAN_FRONTEND=noninteractive \
        apt-get install --yes --quiet --no-install-recommends chromium chromium-driver
fi
if is_missing promtool; then
    # Installing the package would also start Prometheus as a service.
    directory=$(mktemp -d)
    trap 'rm -rf "$directory"' EXIT
    cd "$directory"
    apt-get download --quiet promtool 2>/dev/null || apt-get download --quiet prometheus
    dpkg-deb --extract ./*.deb .
    install -D usr/bin/promtool "$prefix/bin/promtool"
fi
