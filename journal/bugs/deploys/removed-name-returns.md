# A removed field, property or enum value returned with another meaning

**Finder:** independent testers, models. **Scripts:** `open/applications/redeclared_field_restores_redeemed_credit`, `reused_enum_value_changes_meaning` and `limited_dry_run_misses_renamed_property`.

**Symptom:** a redeemed credit could be redeemed again, a stored `Comment` permission became `Admin`, and after `--check-limit 0` a total omitted a renamed discount.

**Cause:** a deploy was compared only with the active one. Constants named as `typeof S.A` did not count as enums.

**Fix:** bundles remember removed paths (`NameHistory`) and enum members (`Schema::removed_enum_members`), and their reuse needs `--accept-change`. A `migrate` that uses the field needs none, so the rollback of a renaming works as before, and a deploy
that requires a class to have no objects clears its history. A retyped collection remembers the properties that it has lost, and refuses an entry that has one. Refusing every undeclared property would reject legal entries.

**Tests:** `stored_types::earlier_names` and `random_edits` (engine) failed before.

**Cost:** a bundle grows by each removed name. Release 0.4.0 recorded no removals, and a node of it drops the history when it plans a deploy.
