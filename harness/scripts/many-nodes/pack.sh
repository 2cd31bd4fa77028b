#!/usr/bin/env bash
# Packs what a server needs for step.sh, and no more: the trained server, the launcher and these scripts. After `bin/cutline build`.
#
# Usage: pack.sh FILE
#
# On each server: tar xzf FILE -C FOLDER. That keeps the files' times, without which the JVM would refuse its trained cache.
set -euo pipefail

archive=$(realpath -m "${1:?usage: pack.sh FILE}")
cd "$(dirname "$0")/../../.."
server=build/$(< build/server.last)
if ! compgen -G "$server/*.aot" > /dev/null; then
  echo "the server is untrained: run bin/cutline build on at least four cores" >&2
  exit 1
fi
tar czf "$archive" --format=posix bin/cutline bin/jdk.sh build/server.last "$server" harness/scripts/many-nodes
du -h "$archive"
