# A stale value replaced the initializer of a new field

Releases up to 0.3.0 kept the value of a removed field. The bundles of 0.2.0 and 0.3.0 record the removal, so a deploy that declares the field again needs a confirmation.
Those of 0.1.0 do not. An initializer runs only if the object has no value, so the field silently had its old one. [The test of deploys](../../decisions/testing/deploy-testing.md) found it.

| Option | Tried | Result |
|---|---|---|
| Refuse the deploy | No | Format 1 has no record from which to tell such a field from any other new one |
| Always run the initializer | No | It would silently overwrite a property that the application stored without a declaration, and now declares |
| Abort the upgrade, unless `migrate` assigns or deletes the field | Yes | Chosen. The dry run reports it before the deploy, and no value is lost. No expectation of an engine test changed, nor any recorded call of 0.3.0 |

The rule covers each field that has an initializer and that the source generation does not declare. A cell does not show which release wrote it, so a property that was
never declared aborts too. `this.note = this.note` in `migrate` keeps its value.

The engine treats an array or an object as changed as soon as it is read, so that state cannot tell an assignment from a read. Each field now has the flag `is_replaced`.
The tests are `a_stale_value_of_format_1_does_not_replace_an_initializer`, which inserts the stale cell under a bundle of 0.1.0, and
`an_undeclared_field_keeps_its_value_under_a_new_initializer_only_by_an_assignment`.

## Optional fields

A field that returned without an initializer still had its old value, because a new optional field starts no upgrade.

| Option | Tried | Result |
|---|---|---|
| The first backfill deletes undeclared cells | No | It would lose properties that the application stores without a declaration |
| Every new optional field starts an upgrade | No | The most common schema change would need a backfill in all clusters, for a fault of one release |
| Only in classes that 0.1.0 had | By reading | No bundle says which those are. `format_1_version` is set only above version 1, and 0.3.0 refines the derived shapes in place |
| In classes that any of the three releases had | Yes | Chosen: `ClassGenerations::may_have_stale_fields`. It costs those classes a backfill per new optional field, and a hotfix cannot add one |

The check now covers every new field that an upgrade checks. That also closed a second case: a stale value satisfied the check that `migrate` assigns a new constructor field.
The test is `a_stale_value_of_format_1_does_not_return_in_an_optional_field`.
