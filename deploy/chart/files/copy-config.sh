#!/bin/sh
# Copies the directory $1, where the chart of 0.4.0 kept `config` on the data volume, to the volume $2.
# The marker is in $2, so that a snapshot of the data volume never replaces the log's witness.
set -eu
umask 077
[ ! -e "$2/.initialized" ] || exit 0
if [ -d "$1" ]; then cp -RP --remove-destination "$1/." "$2"; fi
sync -f "$2"
touch "$2/.initialized"
sync -f "$2"
