# Requests without a token took a node far beyond its memory budget

**Finders:** the `access` and `connectors` testers, which are models. The budget is 512 MiB. The sizes before the fix are the testers', and
those after it are from one run of a debug build.

| Script | Cause | Fix | Resident MiB | Test |
|---|---|---|---|---|
| `access/http_json_exceeds_memory_budget` | A body became two trees | `encode_json` writes the value encoding as it parses | 2,383 to 149 | `bodies_of_millions_of_values_are_not_expanded_in_memory` |
| `clients/http_call_result_exceeds_memory_budget` | So did a call's result | It stays encoded. Large JSON of more than twice its size is produced as the client reads | 763 to 150 | `a_call_result_of_millions_of_elements_is_not_expanded_in_memory` |
| `access/client_input_buffers_escape_limit` | The limit counted the contents of buffers, and no handshake | It counts their allocations, and shrinks them before it closes a connection | 1,477 to 78 | `active_clients_do_not_keep_the_buffers_of_large_frames`, `unfinished_handshakes_count_toward_the_client_buffer_limit` |
| `access/http_partial_heads_exceed_memory_budget` | A head could have 400 KB | It has at most 32 KiB. Under memory pressure, a node with many connections closes them | 1,168 to 39 | `an_oversized_request_head_is_refused` |

Each of these tests failed without the fix. A property test compares `encode_json` with the trees, and
`memory_pressure_closes_connections_with_unfinished_heads` covers the closing.

**Rejected without building it:** charging the trees to the budget. A body within every limit would then never fit a small node.

**Cost:** a result with such large JSON is serialized twice, once for its `Content-Length`, and holds a thread until it has been read.
A body is read in pieces of at most 32 KiB.

**Not changed:** a buffer that is more than half full keeps its spare capacity, so client buffers can occupy twice their limit. That limit
omits the TLS buffers of established connections. The console, which needs the operator's credential, still builds a tree of an object.
