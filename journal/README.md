# Journal

| Index | Each entry records |
|---|---|
| [Design decisions](decisions/README.md) | A problem, the options that were tried with their numbers, and the reason for the choice |
| [Bugs](bugs/README.md) | A bug, its cause and its fix |

An entry describes the code of its own commit. A mechanism, file, test or script that it names may have been replaced since, and
`git log -- '*NAME*'` finds a deleted file. The manual in [`docs/`](../docs) describes the current product, and
[known issues](../docs/known-issues.md) lists the bugs that are open.

To add an entry, write `decisions/SUBSYSTEM/NAME.md` or `bugs/SUBSYSTEM/NAME.md` with its title in the first line, and run
`scripts/index-journal.mjs`.
