#!/bin/bash
# Usage: install_packages.sh LIST...
#
# Installs the missing Debian packages of tools/packages/LIST.txt. Each line is
# a package name, optionally followed by a command that makes the package
# unnecessary if it is already on PATH.
set -euo pipefail

# Debian starts these services on installation and at every boot. moeserve runs
# its own instances, so those that this script installs are disabled.
readonly SERVICES=(etcd patroni pgbackrest pgbouncer postgresql prometheus)

list_installed_services() {
  for service in "${SERVICES[@]}"; do
    if [[ -e /lib/systemd/system/$service.service ]]; then echo "$service"; fi
  done
}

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
as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
apt_get=("${as_root[@]}" apt-get -qq -o DPkg::Lock::Timeout=300)
previous_services=$(list_installed_services)
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends --no-remove \
  "${missing_packages[@]}"

[[ -d /run/systemd/system ]] || exit 0 # No systemd, as in a container.
for service in $(comm -23 <(list_installed_services) - <<<"$previous_services"); do
  "${as_root[@]}" systemctl disable --now "$service.service"
done
