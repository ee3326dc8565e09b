#!/bin/bash
# Run and time the commands of docs/worked-example.md that follow the installation, in a new
# directory. It uses the `mirabel` and `python` on PATH.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
cp -rT "$root/examples/resnet18" "${1:?usage: $0 OUTPUT_DIRECTORY PHOTOGRAPHS}"
cp "${2:?expected the file that tools/convert_cifar10.py wrote}" "$1/photographs.npz"
cd "$1"
commands=$(awk '
    /^## Train version 1/ { started = 1 }
    /^```$/ && in_block { print "echo \"[$SECONDS s]\""; in_block = 0 }
    in_block { print }
    /^```sh$/ && started { in_block = 1 }
' "$root/docs/worked-example.md")
trap 'kill $(jobs -p); wait' EXIT
eval "$commands"
mirabel versions --data-dir fleet
