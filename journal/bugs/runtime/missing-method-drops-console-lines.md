# A call that reached a missing method logged nothing

**Found by** the `core4` tester, a model. Script: `history/missing_method_drops_console_lines`.

**Symptom.** A method logged a line and then called a method that the other object lacks. It failed with `method_not_allowed`, and its line never appeared.

**Cause.** The engine dropped the lines of such an execution, because the node repeats it after checking for a newer deploy. It dropped those of the repeat too.

**Fix.** The engine keeps them. Only [the execution that gives the verdict](../record/console-shows-torn-read.md) publishes its lines, so they appear once.

**Test.** `call_of_a_missing_method_publishes_the_earlier_lines` fails without the fix.
