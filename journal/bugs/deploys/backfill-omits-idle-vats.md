# A backfill never reached some idle vats

**Found by** independent testers, models. The directory keeps a page of 4,096 unfinished vats active, and both bugs were in its choice.

| Script in `open/` | Cause | Fix |
|---|---|---|
| `leads/failing_vats_block_backfill_of_idle_vats` | The page was always the first unfinished vats, so 4,096 with a failing upgrade filled it | If none of the vats that have been in a full page for 4 s leaves it in another 4 s, they yield to all others. They keep any room that is left, and get a new visit after 10 minutes |
| `partitions/backfill_skips_idle_vat_behind_two_cut_links` | The page omitted a vat if the asking node suspected most of its hosts, which only describes its own links | A host that has answered a survey in the last 3 s counts as reachable. This also covers dry runs and the searches of a deploy |

A fixed time in the page was rejected: a slow but healthy backfill would have held several elections for each vat.

**Left.** Only leaders know failures, so `failed_count` omits failing vats that are idle because more than a page of them fail. `remaining_count` has their objects.

**Tests.** `a_backfill_reaches_an_idle_vat_after_a_page_of_vats_that_do_not_finish`, `deploy_reaches_an_idle_vat_behind_two_cut_links`, and those of `crates/directory/src/activation.rs`.
