#!/bin/sh
# Usage: install-test-programs.sh PREFIX
# Installs Chromium, its driver and promtool with apt, unless they are on PATH.
set -eu

sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo
is_missing() { ! command -v "$1" >/dev/null; }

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
    prefix=$(realpath -m "$1")
    directory=$(mktemp -d)
    trap 'rm -rf "$directory"' EXIT
    cd "$directory"
    apt-get download --quiet promtool 2>/dev/null || apt-get download --quiet prometheus
    dpkg-deb --extract ./*.deb .
    install -D usr/bin/promtool "$prefix/bin/promtool"
fi
