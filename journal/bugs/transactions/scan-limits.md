# A small scan failed for rows that it had not asked for

Found by the `transactions` tester (D34) and the `audit` tester, both models. Scripts: `transactions/scan_limit_counts_hidden_rows` and
`history/concurrent_scans_are_charged_twice`.

| Symptom | Cause | Fix |
|---|---|---|
| A scan of one entry of 1.5 MB after a `delete`, or a query's page of 1 MB beside a writer, exceeded 20 MiB | A scan over changed keys reads further rows in case some are deleted, and the limit applied to those | `OverlaidScan` takes pages that end at 20 MiB until it has the result. Only the result is limited |
| Taking 1,100 small entries one at a time cost 645,154 | Each scan was charged again for the entries that the call had deleted | A scan replaces the previous one if it includes that range with the same rows |
| 10,000 scans behind a fetch cost 660,035 | The engine probes queued scans, which recorded each twice | Equal scans are merged at the end of the execution |

A leader no longer refuses a page. An oversized result now fails its execution like a thrown error, so its reads are validated.

## Cost

A scan that then fails, or is only prefetched, transfers up to 20 MiB and one row. The further rows still count toward `fetched_bytes`.
`FetchResult::TooLarge` has left the peer protocol.

## Tests

The four tests of `scenarios/scans.rs` failed before the fix. The one on queries passed at first, and failed only once the cluster was given
10 s to settle after the load of its entries.
