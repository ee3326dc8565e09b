#!/bin/sh
# Usage: install-etcd.sh PREFIX
# Unless PATH has an etcd that replicas accept, installs one: into PREFIX from conda-forge or apt,
# or else with dnf. Put PREFIX/bin first on PATH. docs/replicas.md lists the accepted versions.
set -eu

prefix=$(realpath -m "$1")
PATH=$prefix/bin:$PATH

has_accepted_etcd() {
    etcd --version 2>/dev/null | grep -Eq '^etcd Version: 3\.[45]\.(1[6-9]|[2-9][0-9])$'
}

install_from_conda_forge() {
    for manager in micromamba mamba conda; do
        command -v "$manager" >/dev/null && "$manager" create --yes --quiet \
            --prefix "$prefix/etcd" --override-channels --channel conda-forge "$1" &&
            install -D "$prefix/etcd/bin/etcd" "$prefix/bin/etcd" && return
    done
    return 1
}

sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo

# Installing the package would also start etcd as a service, so only its program is unpacked.
install_from_apt() (
    command -v apt-get >/dev/null || exit 1
    directory=$(mktemp -d)
    trap 'rm -rf "$directory"' EXIT
    cd "$directory" && {
        apt-get download --quiet etcd-server ||
            { $sudo apt-get update --quiet && apt-get download --quiet etcd-server; }
    } && dpkg-deb --extract etcd-server_*.deb . && install -D usr/bin/etcd "$prefix/bin/etcd"
)

install_from_dnf() {
    command -v dnf >/dev/null && $sudo dnf install --assumeyes etcd
}

# conda-forge comes last, because it may have only 3.4.16, which fails over slowly.
for step in true install_from_apt install_from_dnf "install_from_conda_forge etcd>=3.4.16,<3.6"; do
    $step && hash -r && has_accepted_etcd && exit 0
done
echo "install-etcd.sh: found no etcd 3.4 from 3.4.16 or 3.5 from 3.5.16; put one on PATH" >&2
exit 1
