# The Node.js client dropped a hidden property of a large `Uint8Array`

**Found by** an independent tester, a model. Script: `open/access/typescript_client_drops_property_of_large_bytes`.

**Symptom.** Above 4 KiB, a property that is not enumerable was dropped instead of refused.

**Cause.** Listing the names creates a string for each byte, so the client listed only symbols.

**Fix.** `util.inspect` lists the other properties without the bytes. If its text differs from that of a bare view, the client lists all keys.

**Test.** "an argument with data that is not enumerable is refused".
