# An application that an unreleased build deployed does not load

**Finder:** the `operator5` tester, a model.

**Symptom:** after an upgrade from dca55ab, calls time out, and nodes log `bundle is malformed`. The next deploy ends that, and the script's object keeps its value.

**Cause:** bundle format 3 gained `stale_properties` and `enum_names` without a new version. It is final since 378e13c. Releases 0.1.0 and 0.2.0 wrote formats 1 and 2, which load.

**Closed without a fix:** only the data of releases is supported, so its script is deleted. Six layouts have the version 3 in their header, so a decoder would have to guess between them, and no release wrote the first five.
