# A removed overriding initializer precedes an initializer of the base class

**Finder:** the `deploys8` tester, a model. **Script:** `applications/removed_override_precedes_base_initializer`.

**Symptom:** a base initializer reads a field that only a subclass initializes, with a constant. A later deploy removes that initializer. A called object has 100, and an idle one 120.

**Cause:** the constants that the cluster keeps run before all deployed initializers. Before 21ee28d8 both objects had 120, and a new one 100.

**Fix:** no object skips a deploy any more. `EarlierInitializer` lacks the index in the order of initialization, so a history that 0.3.0 has stored keeps its result. See [the upgrade of one object](../../decisions/deploys/object-conversion.md).

**Test:** `a_removed_override_does_not_precede_an_initializer_of_the_base_class`.
