#!/bin/bash
# Prints the number of compiler processes that fit the cores and the memory of
# this machine or container.
set -euo pipefail

readonly BYTES_PER_JOB=$((1536 << 20))

core_count=$(nproc)
memory_bytes=$(($(awk '/^MemAvailable:/ {print $2}' /proc/meminfo) << 10))

if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max &&
  [[ $quota != max ]] && ((quota / period < core_count)); then
  core_count=$((quota / period))
fi
if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max &&
  [[ $limit != max ]] && ((limit < memory_bytes)); then
  memory_bytes=$limit
fi

job_count=$((memory_bytes / BYTES_PER_JOB))
((job_count < core_count)) || job_count=$core_count
echo $((job_count > 0 ? job_count : 1))
