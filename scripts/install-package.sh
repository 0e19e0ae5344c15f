#!/usr/bin/env bash
# Packages every crate, and installs `vatline` from those archives alone, as a registry would provide them.
# The arguments go to `cargo install`, for example `--root DIRECTORY` or `--debug`.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

cargo package --manifest-path "$repository/Cargo.toml" --workspace --no-verify --target-dir "$work_directory" --quiet
patches=()
for archive in "$work_directory"/package/*.crate; do
  tar -xzf "$archive" -C "$work_directory"
  package=$(basename "$archive" .crate)
  name=${package%-*}
  if [ "$name" = vatline ]; then
    binary_package=$package
  else
    patches+=(--config "patch.crates-io.$name.path='$work_directory/$package'")
  fi
done
cargo install --path "$work_directory/$binary_package" "${patches[@]}" "$@"
