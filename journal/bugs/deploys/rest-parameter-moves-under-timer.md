# A deploy moved a rest parameter under a pending timer

**Finder:** the `clients7` tester, a model. **Script:** `applications/rest_parameter_moves_under_timer`. Release 0.2.0 has the bug too.

**Symptom:** `payAmounts(invoiceId, ...amounts)` became `payAmounts(...amounts)`, and the timer paid its invoice id as an amount.

**Cause:** a signature lacked the name of the rest parameter, and the comparison stopped at the end of the shorter list.

**Fix:** the rest parameter has a name like any other. A name that only one signature has may denote any parameter with a fitting type that only the other has, so `(amount)` cannot become `(fee, cents?)` either.

**Test:** `pending_arguments_reach_only_parameters_with_their_meaning` fails without the fix.

**Cost:** while such a message is pending, one deploy cannot both rename a parameter and add one of its type.
