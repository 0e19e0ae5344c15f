# Browser watches failed with blocked cookies, and in a fifth tab

**Found by** an independent tester, a model. Both were regressions of [the slots for connections](browser-connections.md).

| Script in `open/recent/` | Cause | Fix |
|---|---|---|
| `browser_watch_fails_when_cookies_are_blocked` | The browser denies Web Locks to such a site, and the client took that for a failure of the node | A client that cannot use locks opens its stream without a slot |
| `watches_of_fifth_tab_time_out` | A client without a slot sent one query for each watch, two at a time: 40 a second at a round trip of 50 ms | With more than 8 watches, it opens a stream and closes it after the first values |

A poll also closes its stream after 1 s without a first value, so that a lost vat holds no connection. Up to 8 unanswered watches then get a query, in rotation, which serves slow queries.

**Cost.** Such a poll opens a new connection, and leaves the leader a held request for each watch, for up to 30 s.

**Tests.** "a watch gets values if the site may not use locks", and the two tests of "a client without a slot", in `browser-links.test.ts`.
