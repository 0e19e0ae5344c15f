# A missing result read as `undefined`

**Finders:** the `clients` and `leads` testers, which are models.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `clients/repeat_after_acknowledgement_reads_undefined` | For an acknowledging call, a node takes a missing result for `undefined`. That holds only for the owner of the id | Both clients send a numbered id from their caller as a retained call | `repeat_of_a_numbered_id_asks_for_the_stored_result` |
| `leads/own_expired_result_reads_undefined` | Both clients assumed that an unacknowledged result never expires | They report the expiry | `missing_result_is_not_undefined` |
| `leads/token_rotations_drop_result` | A node that had dropped the key of a request answered without the result | It answers `Interrupted`, and the repeat gets the stored result with a current key | `a_request_whose_key_is_gone_is_repeated_if_its_result_has_references` |

`routing.test.ts` has the first two tests for TypeScript. All failed before the fix.

**Cost:** a repeat by id of a default call that really returned `undefined` reports an expired result. `Client::call` in Rust reports an
expiry as `Error::InvalidResponse`, since a new variant would break programs that match on `Error`.
