# Three documented examples failed

**Found by** an independent tester, a model. Script: `open/tools/tutorial_installs_missing_archive`, `open/tools/installed_package_breaks_index_and_task_types` and `open/backend/documented_timer_fails_type_check`.

**Symptom.** The tutorial installed an archive of 0.3.0. With the package installed, `tsc` found no types for indexes and tasks. The example of `sendLater` failed `tsc`.

**Cause.** No test read the archive's name or those examples. The template mapped both modules to `.js` files. An inline conditional type does not resolve for the type `this`.

**Fix.** The name is current, the paths have no extension, and `TimerSender` and `WatchedRef` use aliases.

**Test.** "a new project passes tsc" in `package.test.ts`, which now reads all three from the documents.
