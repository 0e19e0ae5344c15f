# A deploy did not see parts of a field's declaration

**Finder:** independent testers, models. **Scripts:** `open/applications/deploy_ignores_union_around_collection`, `changed_counter_bound_in_branch_is_ignored` and
`type_derived_from_class_changes_unnoticed`; `open/leads/deploy_ignores_element_type_of_filled_array` and `deploy_ignores_narrowed_template_literal`.

**Symptom:** deploys were accepted after which objects committed NaN or "705", kept an overdraft bound that the code had lowered, or let a frozen account withdraw.

**Cause:** a field had one `Content`. The compiler kept one member of a union with a collection and the last `Counter` of one constructor. It evaluated an ordinary class to `never`,
identified a persistent one by its name, and reduced a template literal to `string` and a filled array to `any[]`.

**Fix:** `FieldShape::alternatives` has all that a field can hold, from a second evaluation that discards nothing (`guards/exact_types.rs`, `counter_bounds/assignments.rs`). What it cannot evaluate is
identified by its source, with the used members of persistent classes. Each stored alternative must fit a new one, and upgrades check values against them, so the remedy works for unions too.

A more precise `content` would have refused unchanged source over every bundle of 0.4.0. A fingerprint alone would have refused a widened template literal.

**Tests:** `stored_types::complete_types` and the seeded `stored_types::random_edits` (engine) failed before. `the_unchanged_source_deploys_over_the_bundle_of_release_0_4_0_and_is_then_compared` uses a bundle that 0.4.0 stored.

**Cost:** the compiler evaluates each field twice. The format stays 4, because 0.4.0 ignores the new fields. Its bundles lack them, so these parts are compared only after one deploy with this release.
