# `assertEqual` accepted any two iterators or buffers

**Found by** an independent tester, a model. Script: `open/tools/assert_equal_accepts_different_iterators`.

**Symptom.** Two `Map` iterators, two `ArrayBuffer`s, `[]` and `new Array(3)`, and errors with different codes compared as equal.

**Cause.** It compared enumerable properties, and these values keep their contents elsewhere.

**Fix.** One rule replaces the exception for promises: an instance without a property cannot be compared, and the assertion says so. Buffers compare their bytes, arrays their lengths, and errors their properties and causes. An instance of an empty class is now refused too.

**Test.** `failing_tests_are_reported_with_their_positions`.
