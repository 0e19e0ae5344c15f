# The TypeScript client split shared objects and dropped hidden data

**Finder:** leads from models that read the code. There is no script; the tests reproduced both on real nodes.

**Cause:** the encoder wrote a tree of enumerable properties.

**Fix:** the arguments' annotation lists shared objects, as the engine's does. The node requires all occurrences to have equal bytes, so a method sees what
the record shows. Data that is not enumerable is refused by the engine's rule, which lets a library attach methods.

**Tests:** "an object that an argument holds twice stays one object" and "an argument with data that is not enumerable is refused", which failed
before, and `only_equal_objects_can_be_shared`.

**Not covered:** a hidden property with a string key on a `Uint8Array` above 4 KiB. JavaScript lists it only together with a string for each byte.
