#!/bin/sh
# Runs a node from a read-only copy of its configuration directory, and keeps all that it writes on one volume.
set -eu
umask 077
mounted_config="${VATLINE_MOUNTED_CONFIG:-/etc/vatline}"
volume="${VATLINE_VOLUME:-/var/lib/vatline}"

mkdir -p "$volume/config"
cd "$volume/config"
for path in "$mounted_config"/*; do
  name="${path##*/}"
  case "$name" in
    # The node replaces or deletes these, so the mounted ones are only their first versions.
    founding.permit | known-members.json | secrets-*.json)
      if [ ! -e "$name" ] && [ ! -e "$name.spent" ]; then
        cat "$path" >"$name.copy"
        sync "$name.copy"
        mv "$name.copy" "$name"
      fi ;;
    *) if [ -f "$path" ]; then ln -sf "$path" "$name"; fi ;;
  esac
done
exec vatline node --config "$volume/config" --data-directory "$volume/data" "$@"
