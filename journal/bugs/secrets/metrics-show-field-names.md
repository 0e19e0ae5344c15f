# `/metrics` showed arguments that an application had used as field names

- **Finder:** the `access` tester, a model.
- **Script:** `open/access/metrics_show_argument_as_field_name`.

## Symptom

An e-mail address and the root's token appeared in the label `field` of `vatline_contended_cell_transactions`, and in `vatline status`.

## Cause

The report named the column of each contended cell, which `this[name]` lets a caller choose.

## Fix

A report names a field only if a class of the installed deploy declares it. The others of one object are combined as `(undeclared)`.

## Test

`metrics_name_only_declared_fields` in `cli/tests/end_to_end/access.rs`.
