# The TypeScript client and the command line changed arguments

**Finders:** the `leads` and `clients` testers, which are models.

## `leads/client_changes_arguments`

**Symptom:** holes became `undefined`, an object without a prototype got one, and a property of an array, `Map`, `Set`, `Date` or `Uint8Array` vanished.

**Cause:** the encoder did not look for them. The engine keeps the first two in an annotation, which a node refused from a client.

**Fix:** the client sends an annotation with holes and missing prototypes. The node checks each offset and range against the value, and moves
the offsets as it replaces tokens. The digest of a call omits the annotation, so that a new client can repeat the call of an old one.
The client refuses extra properties, symbol keys, getters and subclasses.

**Tests:** "an argument with a property that would be lost is refused" and "an argument keeps its holes and missing prototypes" in
`client.test.ts`; `an_annotation_from_a_client_is_checked_and_follows_its_items`.

**Cost:** the client lists the keys of each array and reads a descriptor for each element.

## `clients/command_line_changes_arguments`

**Symptom:** `{limit: 1e999}` committed as `null`, `"\ud83d"` with its quotes, and an object with the reserved key of `serde_json` as its content.

**Cause:** the check of literals missed overflow, any JSON error meant "a string", and the parser used the visitor of `serde_json::Value`.

**Fix:** the first two are refused with the tag to use, and `JsonTree` keeps the third.

**Tests:** `refuses_what_would_change_silently`, `parses_each_form`.
