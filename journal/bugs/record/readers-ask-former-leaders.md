# Readers of the record asked the former leaders of vats that had become idle

**Found by** an independent tester, a model.

| Script in `open/recent/` | Symptom on a healthy cluster with many vats |
|---|---|
| `skip_to_end_with_cursor_fails_on_idle_vats` | `skip_to_end` with a cursor always failed with `timeline_unavailable` |
| `follower_reports_outage_after_slow_batch` | The Node.js follower threw the same error after a slow batch. The Rust follower had the same fault |
| `search_with_since_takes_minutes_on_idle_vats` | A search with `--since` waited for one election in each vat, 16 at a time |

**Cause.** Each used the leaders of one poll for any time afterwards, but a vat stays active only for a few seconds.

**Fix.** A reader whose leaders may be older than 2 s activates the next 1,024 vats together, and asks for their current leaders, just before it uses them. It keeps the ends and the order of its
first poll. Dropping the backlogs and polling again was rejected: timelines that keep failing would starve those behind them.

**Cost.** `skip_to_end` with a cursor, and a search of a period, take another half second for each 1,000 idle vats that they read.

**Tests.** `skip_to_end_verifies_a_cursor_in_vats_that_have_become_idle`, `slow_follower_finds_the_new_leaders_of_its_backlogs`, `search_of_a_period_activates_vats_in_pages`, and "a follower finds the new
leaders..." in `record-follower.test.ts`.
