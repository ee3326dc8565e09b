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

is_missing chromedriver || is_missing promtool || is_missing prometheus || is_missing haproxy || exit 0
if is_missing apt-get; then
    echo "install-test-programs.sh: put chromium, chromedriver, prometheus, promtool and haproxy on PATH" >&2
    exit 1
fi
$sudo apt-get update --quiet
if is_missing chromedriver; then
    $sudo env DEBIAN_FRONTEND=noninteractive \
        apt-get install --yes --quiet --no-install-recommends chromium chromium-driver
fi
# Installing these packages would also start them as services, so they are only unpacked.
prefix=$(realpath -m "$1")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
if is_missing promtool || is_missing prometheus; then
    apt-get download --quiet prometheus
    apt-get download --quiet promtool 2>/dev/null || true # some releases have it in `prometheus`
    for package in prom*.deb; do dpkg-deb --extract "$package" .; done
    install -D --target-directory "$prefix/bin" usr/bin/prometheus usr/bin/promtool
fi
if is_missing haproxy; then
    # The package, and the libraries that this machine lacks.
    packages=$(apt-get install --simulate --no-install-recommends haproxy | awk '/^Inst/ {print $2}')
    mkdir -p haproxy "$prefix/bin"
    cd haproxy
    # shellcheck disable=SC2086
    apt-get download --quiet haproxy $packages
    for package in *.deb; do dpkg-deb --extract "$package" "$prefix/haproxy"; done
    cat >"$prefix/bin/haproxy" <<'SCRIPT'
#!/bin/sh
root=$(dirname "$0")/../haproxy
LD_LIBRARY_PATH=$(echo "$root"/usr/lib/*-linux-*) exec "$root/usr/sbin/haproxy" "$@"
SCRIPT
    chmod +x "$prefix/bin/haproxy"
fi
