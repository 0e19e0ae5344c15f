# A value that was stored without a type was read as another type

- **Finder:** a known limit, for which the `applications` tester, a model, wrote the script.
- **Script:** `applications/k18_deploy_check_gaps`.

## Symptom

An `any` field that held "100" became a `number`, and a deposit of 5 committed "1005". Each field of 0.1.0 had the same gap.

## Cause

A stored `any` matched every type, so that an annotation could be added, and nothing checked the values afterwards.

## Fix

The engine checks a field or an entry when it reads it, if an earlier type left a part of it unchecked. `migrate` can read any value.

Two changes pass that check, so the first deploy over a bundle of an earlier format uses its JavaScript: the values of enum members are
compared, and an optional property whose name is new to the code is refused until the unchanged source has been deployed.

## Options

| Option | Verdict |
|---|---|
| Refuse the deploy without a migration | Each class of 0.1.0 would need one for unchanged source |
| Check all fields when the object is upgraded | One bad field disables the object, and each object is written |
| **Check on read** | Chosen |

`{} as Record<Currency, number>` is common, and lacks its properties on purpose. With a strict check, an unchanged program of 0.1.0 would stop. So a field
with such an initializer may lack values.

## Test

`script/tests/engine/stored_types.rs`, also with bundles of both releases.

## Cost

Such a field is checked in each transaction that reads it, for good, also in new objects: a header does not show which type wrote a field. That
includes most fields of an application from 0.1.0. It is not measured.
