# A library with state aborted the nodes under `RLIMIT_DATA`

**Finder:** the `reports` tester, a model.

**Symptom.** With a limit of 2 GiB, the deploy ended every node with "cannot map a JavaScript heap", and so did every start.

**Cause.** Each engine mapped 2 GiB as private and writable, which counts against the limit despite `MAP_NORESERVE`, and asserted success.

**Fix.** The mapping is inaccessible, and the image and its saved pages become writable in steps of 1 MiB. If the mapping fails, as it still can
under `RLIMIT_AS`, loading returns `overloaded` instead of aborting.

**Test.** `only_the_image_and_its_saved_pages_are_writable`, which counted 2 GiB before.

**Script:** `reports/library_aborts_nodes_under_data_limit`, with 2, 4 and 6 GiB.
