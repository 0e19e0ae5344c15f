# Journal

Each entry records one design decision, or one bug (`bug-*.md`): the problem, the options that were tried, and the reason for the choice.

An entry describes the code of its own commit. A mechanism, file, test or script that it names may have been replaced since, and
`git log -- '*NAME*'` finds a deleted file. The manual in [`docs/`](../docs) describes the current product.
