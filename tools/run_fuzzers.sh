#!/bin/bash
# Usage: run_fuzzers.sh BUILD_DIRECTORY SECONDS JOB_COUNT
#
# Runs each NAME_fuzz.cc for SECONDS, seeded from NAME_fuzz_corpus/ beside
# it if that exists. New inputs, logs and crashes go to BUILD_DIRECTORY.
set -euo pipefail
export build_directory=$1
export seconds=$2

run_fuzzer() {
  local name program corpora
  name=$(basename "$1" .cc)
  program=$build_directory/$name
  corpora=("${program}_corpus")
  mkdir -p "${corpora[0]}"
  [[ -d ${1%.cc}_corpus ]] && corpora+=("${1%.cc}_corpus")
  if ! "$program" -max_total_time="$seconds" -artifact_prefix="$program-" \
    "${corpora[@]}" >"$program.log" 2>&1; then
    tail -n 60 "$program.log"
    return 1
  fi
  echo "$name: $(tail -n 1 "$program.log")"
}
export -f run_fuzzer

# shellcheck disable=SC2016 # The inner shell expands $0.
find src -name '*_fuzz.cc' -print0 |
  xargs --null --max-args 1 --max-procs "$3" bash -c 'run_fuzzer "$0"'
