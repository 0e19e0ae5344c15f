# The polls of array searches took a program beyond its CPU limit

**Finder:** the `gateway` tester, a model. **Script:** `access/array_search_exceeds_cpu_limit`.

**Symptom:** a loop around `includes` that took 1.5 s on release 0.2.0 aborted with `limit_exceeded`. In one run of each, a smaller loop took 0.5 s
before [the polls in built-in functions](builtin-blocks-protocol-thread.md), and 1.5 s after.

**Cause:** `includes`, `indexOf` and `lastIndexOf` read the clock every 16 elements, although most comparisons take a few nanoseconds.

**Fix:** the sought value bounds the time of a comparison. Only a rope, a large bigint or a string above 256 characters keeps that interval. A
search for any other value reads the clock every 4,096 elements.

**Test:** `a_search_for_a_small_value_rarely_checks_the_limits` counts the checks, and failed before the fix.
