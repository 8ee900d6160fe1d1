#!/bin/sh
# Usage, as root: install_host.sh HOST.tar [--keep-obsolete-units]
# Replaces this host's generated units and configuration. Starts and restarts nothing.
set -eu
umask 022  # For the directories that mkdir creates.

tar --list --file "$1" etc/systemd/system/moeserve.target > /dev/null
staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
tar --extract --file "$1" --directory "$staging_directory"
systemd-sysusers "$staging_directory/etc/sysusers.d/moeserve.conf"
sed "s| /| $staging_directory/|" "$staging_directory/etc/tmpfiles.d/moeserve.conf" |
  systemd-tmpfiles --create -

# Running services read these files, so each is renamed into place, complete and with its group.
tar --list --file "$1" | while read -r path; do
  mkdir --parents "/${path%/*}"
  cp --preserve=mode,ownership "$staging_directory/$path" "/$path.new"
  mv "/$path.new" "/$path"
done
if [ "${2-}" != --keep-obsolete-units ]; then
  for unit in /etc/systemd/system/moeserve-*.service; do
    [ -e "$staging_directory$unit" ] || rm -f "$unit"
  done
fi
systemd-tmpfiles --create /etc/tmpfiles.d/moeserve.conf
systemctl enable moeserve.target
# A power loss would otherwise leave empty files.
sync --file-system /etc/moeserve /etc/systemd/system
