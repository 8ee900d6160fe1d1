#!/bin/bash
# Usage: install_packages.sh LIST...
#
# Installs the missing Debian packages of tools/packages/LIST.txt. Each line is
# a package name, optionally followed by a command that makes the package
# unnecessary if it is already on PATH. Debian starts the service of a server
# package, such as etcd-server; moeserve does not use those instances.
set -euo pipefail

missing_packages=()
for list in "$@"; do
  while read -r package command; do
    [[ -z $package || $package == \#* ]] && continue
    [[ -n $command ]] && command -v "$command" >/dev/null && continue
    state=$(dpkg-query --show --showformat '${db:Status-Status}' "$package" \
      2>/dev/null || true)
    [[ $state == installed ]] || missing_packages+=("$package")
  done <"$(dirname "$0")/packages/$list.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq
  -o DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
