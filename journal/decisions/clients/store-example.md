# The store example

## Problem

Live queries, the browser client, tasks and indexes each had tests, but no application used them together from a browser. `examples/store` was written from the docs to find what gets in the way.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Login | A password: the record keeps each argument, and hashing exceeds the CPU limit | Sign-up returns a facet, whose token the record hides |
| The page's configuration | Node URLs in the address: a crafted link would send the stored token to another host | Constants of the bundle |
| Serving the page | The example's directory, which also has `.vatline/cluster` and its secrets | Only `public/` |
| Naming a product in a checkout | Its public facet: nothing turns a facet back into the full reference | Its title, which the root resolves |
| Worker and provider | Copies | Those of `examples/checkout` and `examples/outbound` |

## Result

It needed no change to the runtime. The browser test takes about 11 s on 4 cores with a development build: once under `vatline dev`, and once on three nodes, where the queue's leader is killed during a charge and the accounts' leader during a checkout.

## Next steps

- A page needs its own loop to repeat a prepared call after a retryable refusal. The index benchmark has the same loop, so it belongs in the clients as an option.
- `facet()` returns the full type, so `tsc` accepts a call that the facet forbids.
- `Secret<T>`, password hashing, erasure and a snapshot export are not built. Until they are, an application with passwords needs an outside identity provider.
