#!/usr/bin/env bash
# Builds Tidemark for a comparison. A fresh virtual machine is slow until its memory has been written once.
set -euo pipefail
if [ ! -e /dev/shm/written ]; then
  for part in {1..12}; do dd if=/dev/zero of="/dev/shm/fill-$part" bs=1M count=5120 status=none & done
  wait
  rm /dev/shm/fill-*
  touch /dev/shm/written
fi
./tidemark --version
