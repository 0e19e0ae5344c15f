# Stalled HTTP uploads exceeded the memory budget, and left no room for valid calls

- **Finder:** the `stress` tester, a model.
- **Script:** `open/stress/stalled_http_uploads_exceed_memory`.

## Symptom

8,000 clients that stalled after 60 KB took a node with a budget of 256 MiB to 501 MiB.

## Cause

The bodies could take 96 MiB whatever the budget. Any number of refused bodies were discarded for up to 60 s, each with the buffers of its connection.

## Fix

1. The bodies get an eighth of the budget, from 32 to 96 MiB.
2. At most 256 refused bodies are discarded at a time. The others are answered and closed at once.
3. Unfinished uploads leave 4 MiB to the bodies that arrive whole, so small calls pass.
4. While there is no room, an upload with less than 16 KiB in 2 s is refused, so large calls pass too.

The script's peak is 142 MiB.

## Test

`stalled_uploads_leave_room_for_other_calls` in `cli/tests/end_to_end/access.rs`.

## Costs

A node with less than 768 MiB runs fewer HTTP requests at a time. Beyond 256 discards, a refused call is answered with 504 instead of 429, because its `id` is unknown.
