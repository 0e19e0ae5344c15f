#!/bin/sh
# Runs a node from a read-only copy of its configuration directory, and keeps all that it writes in $volume.
set -eu
umask 077
mounted_config="${VATLINE_MOUNTED_CONFIG:-/etc/vatline}"
volume="${VATLINE_VOLUME:-/var/lib/vatline}"

# Atomically replaces the file $1 with a copy of $2. It writes nothing if they are equal, since the volume can be full.
replace_file() {
  ! cmp -s "$1" "$2" || return 0
  cat "$2" >"$1.copy"
  sync "$1.copy"
  mv "$1.copy" "$1"
  sync .
}

# Prints the first value of the key $1 in the secrets file $2, also from the JSON document that is nested in a string.
read_secrets_field() {
  tr -d '\\" \t' <"$2" | grep -oE "(^|[{,])$1:[0-9a-z]+" | head -n 1 | cut -d : -f 2
}

# Succeeds if the secrets file $1 has a higher version than $2, and is not of another cluster.
has_newer_secrets() {
  [ -e "$1" ] || return 1
  stored_id="$(read_secrets_field cluster_id "$1")"
  mounted_id="$(read_secrets_field cluster_id "$2")"
  [ -z "$stored_id" ] || [ -z "$mounted_id" ] || [ "$stored_id" = "$mounted_id" ] || return 1
  stored_version="$(read_secrets_field version "$1")"
  mounted_version="$(read_secrets_field version "$2")"
  [ "${stored_version:--1}" -gt "${mounted_version:--1}" ]
}

# The members have no version, so the mounted file replaces the node's once after each change.
import_known_members() {
  name=known-members.json
  path=/dev/null
  if [ -e "$mounted_config/$name" ]; then
    path="$mounted_config/$name"
    # Release 0.4.0 kept no $name.mounted.
    if [ ! -e "$name" ] || { [ -e "$name.mounted" ] && ! cmp -s "$name.mounted" "$path"; }; then
      replace_file "$name" "$path"
    fi
  fi
  replace_file "$name.mounted" "$path"
}

mkdir -p "$volume/config"
cd "$volume/config"
import_known_members
for path in "$mounted_config"/*; do
  name="${path##*/}"
  # The node replaces or deletes the first three, so they are copied.
  case "$name" in
    known-members.json) ;;
    # At an equal version, only the mounted file is sure to have the node's new certificate.
    secrets-*.json) has_newer_secrets "$name" "$path" || replace_file "$name" "$path" ;;
    # The first line names the cluster and the node.
    founding.permit)
      if [ ! -e "$name.spent" ] || [ "$(head -n 1 "$name.spent")" != "$(head -n 1 "$path")" ]; then
        replace_file "$name" "$path"
      fi ;;
    *) if [ -f "$path" ]; then ln -sf "$path" "$name"; fi ;;
  esac
done
exec vatline node --config "$volume/config" --data-directory "$volume/data" "$@"
