#!/bin/bash
# Usage: run_fuzzers.sh BUILD_DIRECTORY SECONDS
#
# Runs each src/*/NAME_fuzz.cc for SECONDS, seeded from NAME_fuzz_corpus/ beside
# it if that exists. New inputs, logs and crashes go to BUILD_DIRECTORY.
set -euo pipefail
build_directory=$1
seconds=$2

for source in src/*/*_fuzz.cc; do
  name=$(basename "$source" .cc)
  program=$build_directory/$name
  corpora=("${program}_corpus")
  mkdir -p "${corpora[0]}"
  [[ -d ${source%.cc}_corpus ]] && corpora+=("${source%.cc}_corpus")
  if ! "$program" -max_total_time="$seconds" -artifact_prefix="$program-" \
    "${corpora[@]}" >"$program.log" 2>&1; then
    tail -n 60 "$program.log"
    exit 1
  fi
  echo "$name: $(tail -n 1 "$program.log")"
done
