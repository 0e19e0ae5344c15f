# A moved enum member passed for a converted one

- **Finder:** a model, among the limits of [the earlier fix](moved-enum-member-is-misread.md).
- **Script:** `applications/moved_enum_member_passes_for_converted`.

**Symptom:** `Sold,Sold` read as `Reserved,Sold` after a migration that called `shift` and `push`.

**Cause:** the check compared the values before and after. That cannot work: `[1, 2]` becomes `[2, 3]` both by a conversion and by that move.

**Fix:** the stored values have [marks](step-skips-write-into-stale-object.md#marks), so an old number is found wherever it moves within the field. An object in an array is compared with its
own earlier value, which finds the keys of a moved `Record`. The earlier comparisons stay, because `structuredClone` of an object drops the marks.

**Test:** `conversions::a_moved_enum_member_does_not_pass_for_a_converted_one`. It failed without the fix. In each case a conversion with the same result commits.

**Cost:** the upgrade of an object with a million members in one array took 1.4 s instead of 1.1 s, in one run each of a development build on a loaded machine.
