# New vats need the directory's majority

Flagged in the review of the promises: transactions that do not touch a lost timeline should keep committing, and
`create(.., { newVat: true })` does not name the directory. The script is `replication/no_new_vat_without_directory`.

**Fixed.** A node dropped its spares after 30 s, also while the directory could grant no others. It now keeps the expired ones, and confirms them
again when a request for spares fails. That is safe: a spare that was confirmed once has started, so it cannot be abandoned, and only one transaction can claim it.
The first such creation waits 5 s. The test is `expired_spares_are_used_while_the_directory_has_no_majority`.

**What remains.** When those are used up, creations fail with `timeline_unavailable` until the directory has a majority. So do repairs and moves.

- A new vat needs an id that no other has, and one set of founding disks. Two nodes that cannot reach each other must not give one id two replica groups, or both
  would commit. That takes either an agreement at creation, which some lost majority blocks, or a supply that was agreed earlier, which is finite.
- Ranges of ids per node would be a very large supply. But backups, deploy checks, drains and rotations are right only because they can list every vat. With private
  ranges, each would need the word of every node, so one dead node would block them, or they would miss its vats. The directory has five replicas; that would trade
  a stop after three failures for one after a single failure.
- Taking any unclaimed timeline of the map without a grant only postpones the stop, and breaks the rule that [no pool waits for a spare that is being abandoned](../../../crates/directory/src/leader/spares.rs).
- A repair changes which nodes count as a vat's majority in those lists, so it needs the same agreement.

This is an argument from the design; no alternative was built.
