# A removed overriding initializer precedes an initializer of the base class

**Finder:** the `deploys8` tester, a model. **Script:** `applications/removed_override_precedes_base_initializer`.

**Symptom:** a base initializer reads a field that only a subclass initializes, with a constant. A later deploy removes that initializer. A called object has 100, and an idle one 120.

**Cause:** the constants that the cluster keeps run before all deployed initializers. Before 21ee28d8 both objects had 120, and a new one 100.

**Open:** no fix was attempted. `EarlierInitializer` lacks the index in the order of initialization, so a fix needs another format.
