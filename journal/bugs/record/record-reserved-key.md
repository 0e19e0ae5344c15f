# One argument ended every node that read its turn

**Found by** the `test-clients` tester, a model: `clients/record_read_crashes_nodes_on_reserved_key`.

**Symptom.** After a call with an object whose first key is `$serde_json::private::RawValue`, each node that served the turn ended.

**Cause.** serde_json reserves that key. It refuses it in text that it skips or captures, and its `Value` replaces such an object by the
parsed string. The record expected its own JSON to be accepted, and a panic aborts the process.

**Fix.** All JSON output has such an object as `$object` (`is_plain_key`), where keys are strings in an array. That also covers the Rust
client's pages, `inspect`, dead letters and error data, which use the same two converters. A value that is still refused makes the turn
`is_truncated`. In an HTTP body the plain form gets status 400, and `$object` is the documented form.

**Tests.** `a_reserved_key_of_serde_json_is_readable`, `a_reserved_key_of_serde_json_survives_its_parser`.
