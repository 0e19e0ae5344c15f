# A built-in function blocked the protocol thread

**Finder:** the `applications` tester, a model.

**Symptom.** `template.replaceAll("", "$&$&...")` on a caller's strings stopped each leader in turn. So did `JSON.stringify` of objects that
share children, and `includes` on long concatenated strings.

**Cause.** These loops never polled. A rope can also be 1 GiB long in a few KiB, so the limit on blocks did not bound the work on it.

**Fix.** `limit-hook.patch` polls in substitutions, `JSON.parse` and `stringify`, searches of arrays and the compiler of regular expressions.
A rope counts against `block_bytes` with its length, and a bigint against `bigint_block_bytes` even if the compiler saw none. The hook is not
the interrupt handler, because that checks the stack, and would turn the catchable error of deep native recursion into an abort.

**The search.** The example `search_builtins` calls the functions of every global and of 25 receivers with pairs of 42 large inputs, inline,
and prints calls that take over 50 ms three times. With the reported loops fixed, it found these, on a busy machine:

| Call | Time | Fix |
|---|---|---|
| A typed array's constructor or `set`, on 20,000 long strings | 2 s | Conversions of strings to numbers poll |
| `Object.assign` to an object with 10,000 prototypes | 3 s | Loops over properties poll |
| `URL.canParse` of a host with 150 labels of 900 ideographs | 330 ms | A URL over 20 KiB leaves the inline lane |
| Any conversion of a `Uint8Array` of 400,000 bytes to text | 60 ms | `join` polls |
| `replace` of many empty matches by `""` | 59 ms | It polls at each match |

Reading that code showed one more: a match polled every 10,000 jumps, however long the pattern between them. A jump now counts in proportion to the pattern.
After these fixes, none of 349,407 calls was printed. The search does not try getters, operators or third arguments.

A watchdog for the inline lane was not built: a thread cannot leave C code safely, and this one owns the sockets.

**Tests.** `runaway_code_leaves_the_inline_lane` and `runaway_code_fails_in_the_background_lane` have twelve more cases. With the first eight and
without the patch, neither had ended after 100 s. `limits_of_the_inline_lane_are_never_reported_as_failures` covers ropes and URLs.

**Script:** `applications/builtin_blocks_protocol_thread` (also `exportTree` and `findText`).

**Cost.** A counter per step of those loops, and a clock reading every 16 steps and at each concatenation over 4 KiB. A concatenation over 128 MiB
now aborts with `limit_exceeded`, as api.md says, where before only flattening it did.
