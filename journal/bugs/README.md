# Bugs

`scripts/index-journal.mjs` generates this index.

## admission

- [The messages of a backfill refused the calls that send to the same vat](admission/backfill-messages-refuse-senders.md)
- [Near the capacity, a backlog of conflicts outlasts a short fault (open)](admission/backlog-after-fault.md)
- [A burst on 24 slow machines commits a quarter without relays, and a backlog of queries is never refused](admission/burst-without-relays.md)
- [Calls on healthy vats were refused for a window that a lost timeline had filled](admission/calls-shed-for-lost-stream-window.md)
- [After a burst, transactions that shared a counter or a read committed almost nothing](admission/collapse-after-burst.md)
- [A hot object starved in an overload of other vats, and a burst caused recoveries](admission/hot-vat-pays-for-its-node.md)
- [A large commit was refused for as long as smaller ones overlapped](admission/large-commit-starves.md)
- [Large prepares flooded a link](admission/large-prepares-flood-link.md)
- [One large request made its shard refuse small ones](admission/large-request-fills-mailbox.md)
- [Large writers delayed a quiet vat](admission/large-writers-delay-quiet-vat.md)
- [An overloaded node refused the repeat of a call that committed](admission/overloaded-repeat-refused.md)
- [A burst of queries stopped the calls on their objects](admission/queries-starve-calls.md)
- [A few slow queries get most quick ones refused (partly open)](admission/query-windows-never-grow.md)
- [The node's limit refused a quiet vat for its neighbor's wide calls](admission/quiet-vat-refused-for-permits.md)
- [Quiet vats are refused in a burst of many others](admission/quiet-vats-refused-in-burst.md)
- [Short waits for locks, or a distant second round, got most queries refused](admission/slow-rounds-shrink-query-windows.md)
- [Calls that waited for a vat stopped the other calls of a hot object](admission/stream-window-held-by-waiting-calls.md)
- [After a burst, wide payments kept conflicting with their own stream](admission/wide-payments-collapse.md)

## backup

- [The spool of a node that had missed a rollback stopped all uploads to the new archive](backup/abandoned-spool-stops-uploads.md)
- [A node that had missed a rollback made every later backup unrecoverable](backup/absent-node-fails-recovery.md)
- [Does a backup just after an outage stall commits?](backup/backup-after-outage.md)
- [Backups failed although every timeline was available](backup/backup-blocked-by-unfinished-move.md)
- [A backup held a client's later calls without its earlier ones](backup/backup-call-order.md)
- [A backup held calls of a hot object that the cluster aborted](backup/backup-holds-unchosen-batch.md)
- [One cut link between the command and a node prevented every backup](backup/backup-needs-link-to-every-node.md)
- [A backup held executions that the cluster had aborted](backup/backup-with-aborted-attempt.md)
- [A backup stored a key that the cluster no longer used](backup/backup-with-outdated-key.md)
- [A damaged copy of a run failed a recovery, and the time that the error named failed too](backup/damaged-block-fails-recovery.md)
- [The time that the plan named for a damaged block could fail](backup/damaged-directory-block-names-late-time.md)
- [A recovery took the uploads of empty disks for proof that a vat had not started](backup/empty-disks-prove-vat-unstarted.md)
- [With a full spool, restarts with more shards made running vats unavailable](backup/full-spool-after-shard-change.md)
- [With a full spool and a small memory budget, calls and outcome requests got no answer](backup/full-spool-leaves-calls-unanswered.md)
- [A spare that was idle during a backup stopped every recovery at that backup](backup/idle-spare-stops-recovery.md)
- [Headers from before a restart made a recovery fail with a false cause](backup/inherited-headers-cause-false-errors.md)
- [A restore that was killed in its last step could not be repeated](backup/interrupted-restore.md)
- [A recovery did not find an archive whose `location` ends in the cluster's id](backup/location-ends-in-cluster-id.md)
- [The loss of a cluster lost up to two upload intervals](backup/loss-is-twice-the-upload-interval.md)
- [After a deploy with a migration, a recovery refused an intact archive](backup/migration-refutes-proof.md)
- [A missing object from before the backup made a recovery return only the backup](backup/missing-object-before-backup.md)
- [A recovery continued the backup of an abandoned history with an archive of the new one](backup/new-archive-continues-abandoned-backup.md)
- [The `backup` command of 0.1.0 never ended](backup/old-backup-command.md)
- [Release 0.2.0 restored a later backup, and corrupted it](backup/old-release-restores-new-backup.md)
- [A backup with `--omit-cluster-key` could contain the key](backup/omitted-key-in-backup.md)
- [One failed upload degraded a node whose uploads succeeded again](backup/one-failed-upload-degrades-node.md)
- [One node that could not upload stopped the restorable point](backup/one-failing-uploader.md)
- [Ordinary buckets, images and volumes stopped a backup](backup/ordinary-buckets-and-volumes.md)
- [An object that 0.2.0 grew above 24 MiB failed every backup](backup/oversized-object-fails-backup.md)
- [A recovery's plan failed at a damaged block of which a later object had a copy](backup/plan-stops-at-damaged-first-copy.md)
- [`archive prune` deleted the objects of a later history](backup/prune-deletes-later-history.md)
- [A cluster that was recovered before a deploy could not create objects for 60 s](backup/recovered-cluster-refuses-creation.md)
- [A recovery forgot a replica count that had changed after the backup](backup/recovery-forgets-replica-count.md)
- [After an undetected rollback, a recovery returned the abandoned history](backup/recovery-mixes-histories.md)
- [A recovery trusted the reports of an idle vat's former nodes](backup/recovery-trusts-false-proof.md)
- [After a restore, a reference into a newer vat blocked a channel for good](backup/reference-into-vat-newer-than-backup.md)
- [Archived objects were overwritten, and a complete backup was reported as failed](backup/repeated-object-writes.md)
- [An accepted copy of a restored node that had run only briefly could not found its spare vats](backup/restored-disks-are-unregistered.md)
- [A host's files of another cluster took effect](backup/restored-node-keeps-old-secrets.md)
- [A restored node waited for the members of the old cluster](backup/restored-node-waits-for-old-members.md)
- [A survivor that had missed a rotation of the cluster key refused the salvage](backup/salvage-after-missed-key-rotation.md)
- [A salvaged vat applied a stream's commit without its predecessors](backup/salvage-applies-branch-after-gap.md)
- [A vat that was moving to lost nodes made a salvage impossible](backup/salvage-blocked-by-unfinished-move.md)
- [A salvage counted a batch that its sequencer had forgotten](backup/salvage-counts-forgotten-batch.md)
- [A salvage halves payments between two healthy vats](backup/salvage-halves-payment-of-healthy-vats.md)
- [A salvage had objects that no deploy could read](backup/salvage-has-forgotten-generation.md)
- [A salvage listed transactions as partial that the restore completed, and omitted partial ones](backup/salvage-lists-completed-transactions.md)
- [A salvage combined rows with an older cluster map](backup/salvage-map-is-older-than-rows.md)
- [A salvage did not name the old partial transactions of a vat without turns](backup/salvage-of-empty-replica.md)
- [A salvage left a payment half applied, and did not say which](backup/salvage-partial-transaction.md)
- [A salvage took a vat from an abandoned disk, and dropped the later commits of a running node](backup/salvage-prefers-abandoned-history.md)
- [A salvage reported whole payments as partial](backup/salvage-reports-whole-payment-as-partial.md)
- [A salvage searched only the record of each node's first shard](backup/salvage-searches-first-shard.md)
- [After a salvage, the participants of one attempt applied different decisions](backup/salvage-splits-decision.md)
- [A salvage through a returned old node ignored the node that had every commit](backup/salvage-trusts-stale-map.md)
- [Spares that never started made a salvage impossible](backup/salvage-with-unstarted-spares.md)
- [The search for partial transactions began in the future after a clock had been ahead](backup/search-starts-at-wrong-time.md)
- [With two damaged objects, the time that a plan names can fail](backup/second-damaged-object-fails-named-time.md)
- [A truncated list response of S3 failed a restore at once](backup/truncated-listing-is-not-repeated.md)
- [A start without the volumes flagged intact disks as rolled back](backup/unmounted-volume-flags-rollback.md)
- [`restore --until TIME` omitted acknowledged calls after a jump of the hybrid clock](backup/until-extrapolates-across-clock-jump.md)
- [A later start with a clock that was behind moved `restore --until TIME`, or made it fail](backup/until-follows-later-wrong-clock.md)
- [After a change of leader, `restore --until TIME` had calls that began after TIME](backup/until-has-later-calls-after-leader-change.md)
- [After a leader's failure, `restore --until TIME` had calls that began after TIME](backup/until-has-later-calls-after-leader-failure.md)
- [`restore --until TIME` with a time in an outage has calls from after the restart](backup/until-has-later-calls-after-outage.md)
- [After an outage, `restore --until TIME` omitted an acknowledged call](backup/until-omits-call-after-outage.md)
- [After a step back and an outage, `restore --until TIME` omitted an acknowledged call](backup/until-omits-call-after-step-back.md)
- [`restore --until TIME` stopped where all clocks had been ahead, and went on where they had been behind](backup/until-stops-at-clock-step.md)

## clients

- [The TypeScript client split shared objects and dropped hidden data](clients/argument-identity-and-hidden-data.md)
- [A repeat with an assigned id was refused, and the call committed](clients/assigned-id-repeat-refused.md)
- [An assigned id that a node could not unseal ran again](clients/assigned-id-without-key.md)
- [Browser calls into an outage or an overload blocked the calls of other vats](clients/browser-calls-outlast-refusals.md)
- [The browser client leaked, duplicated and exhausted connections](clients/browser-connections.md)
- [The browser client reported a committed call as refused](clients/browser-refuses-committed-call.md)
- [Browser watches failed with blocked cookies, and in a fifth tab](clients/browser-watches-without-slot.md)
- [A page that kept changing its watches, or got 429, got no values](clients/changing-watches-starve.md)
- [A client that reached no replica refused a healthy vat](clients/client-cut-off-from-all-replicas.md)
- [One cut link made HTTP or a client refuse a healthy timeline](clients/client-cut-off-from-leader.md)
- [Clients reported a healthy timeline as unavailable](clients/client-gives-up-on-healthy-timeline.md)
- [A client refused every call to a moved vat while its former leader was cut off](clients/client-stays-with-isolated-leader.md)
- [The TypeScript client and the command line changed arguments](clients/clients-change-arguments.md)
- [On a slow uplink, a deploy was uploaded again and again](clients/deploy-on-slow-uplink.md)
- [After an outage whose end a client had missed, a failover refused calls at once](clients/failover-after-outage.md)
- [The HTTP gateways counted toward `max_client_connections`](clients/gateways-count-as-clients.md)
- [A watch waited for the timeout of a request that was lost on a detour](clients/held-request-lost-on-detour.md)
- [The Node.js client dropped a hidden property of a large `Uint8Array`](clients/hidden-property-of-large-bytes.md)
- [An HTTP call without an id has no outcome if its response is lost](clients/http-call-without-id.md)
- [JSON with a rounded number or a repeated key was committed](clients/json-that-changes.md)
- [A key that another gateway had sent was refused, and committed](clients/key-refused-by-other-gateway.md)
- [On a slow uplink, the TypeScript client repeated a large call until its timeout](clients/large-call-on-slow-uplink.md)
- [Large responses never arrive on a slow link](clients/large-responses-on-slow-link.md)
- [A lone surrogate in an error became three characters](clients/lone-surrogate-in-error.md)
- [The Rust client hung when its relay was lost](clients/lost-relay-hangs-client.md)
- [A browser's watch of an unavailable vat delayed its new watches](clients/lost-vat-delays-new-browser-watches.md)
- [A missing result read as `undefined`](clients/missing-result-reads-undefined.md)
- [`/v1/query` answered an object for a method that returns nothing](clients/query-of-undefined.md)
- [A repeat of an acknowledged call read `undefined`](clients/repeat-after-acknowledgement.md)
- [A repeat was reported as refused, and the call committed](clients/repeat-reported-as-refused.md)
- [A timeout of a few milliseconds blamed a healthy timeline](clients/short-timeout-blames-timeline.md)
- [One slow client delayed the watches of all others](clients/slow-client-delays-other-watches.md)
- [A slow link looked like an outage](clients/slow-link-looks-like-outage.md)
- [A declined task repeated for ever](clients/task-failure-never-ends.md)
- [The TypeScript client kept its process alive, or ended it](clients/typescript-client-and-its-process.md)
- [A watch delivered an equal value again during a rolling upgrade](clients/watch-repeats-value-in-upgrade.md)
- [HTTP watches kept old values on a node that was cut off from its peers](clients/watch-stalls-on-isolated-node.md)
- [After a change of the leader, watches on a slow link never recovered](clients/watches-never-recover-on-slow-link.md)

## concurrency

- [Additions to bounded counters committed although each serial order violates a bound](concurrency/additions-rely-on-interleaving.md)
- [Opposite transfers read their counters, so their calls conflicted](concurrency/bounds-check-reads-counters.md)
- [A check oversells through two packages, or through a synchronous mapper](concurrency/check-through-two-packages-oversells.md)
- [An earlier `set` of a map overwrote a later one](concurrency/earlier-map-write-overwrites-later-one.md)
- [Three concurrent updates of a map entry lost one](concurrency/early-map-write-loses-update.md)
- [Equal labels accepted a race that the counts had rejected](concurrency/equal-labels-hide-local-value.md)
- [A harmless local flag in a migration aborted the call that started it](concurrency/harmless-race-aborts-migration.md)
- [The rule for split jobs aborted summaries and queues](concurrency/job-rule-aborts-correct-programs.md)
- [The executions with labels took a large call past the watchdog](concurrency/label-executions-exceed-watchdog.md)
- [A correct program aborted because of a late constant](concurrency/late-constant-aborts-updates.md)
- [A local cache aborted a correct call](concurrency/local-cache-aborts-reordered-writes.md)
- [A serial execution missed a change of a local variable](concurrency/local-variable-gets-sequential-value.md)
- [A long call aborted as a race](concurrency/long-call-aborts-reordered-writes.md)
- [Ordinary uses of a running balance aborted as a race](concurrency/lost-label-aborts-correct-call.md)
- [A migration committed the sequential value of a racing local variable](concurrency/migration-commits-sequential-local-value.md)
- [A pending read of a map returned the write of a helper that was called later](concurrency/pending-read-sees-later-helper.md)
- [The race detector let a right be sold twice](concurrency/race-detector-misses.md)
- [A read next to the end of a concurrent function was not checked](concurrency/read-next-to-join.md)
- [The race check missed a read through a prototype](concurrency/read-through-prototype.md)
- [The rule for relayed checks missed a race, and aborted a total of complete updates](concurrency/relay-rule-misses-and-invents-races.md)
- [A job oversold if a package or a call of `resolve` passed on its check](concurrency/relayed-check-oversells.md)
- [Reordered updates committed wrong amounts](concurrency/reordered-updates.md)
- [Concurrent functions committed the order of their execution](concurrency/reordered-writes.md)
- [A serial execution committed the right values in the wrong records](concurrency/serial-execution-exchanges-values.md)
- [Races on local state were judged without their values](concurrency/shared-read-gets-sequential-value.md)
- [A job that checked in one async call and sold in another oversold](concurrency/split-job-oversells.md)
- [A tried call had an outcome that it does not have in sequence](concurrency/tried-call-hides-reordering.md)
- [Sums aborted if their functions could not run in sequence](concurrency/updates-without-sequential-order.md)

## deploys

- [A getter hid the stored field from `migrate`](deploys/accessor-hides-field.md)
- [A step that was added without a higher version never ran](deploys/added-step-never-runs.md)
- [Deploys did not compare a `declare` field](deploys/ambient-field-is-unchecked.md)
- [A backfill never reached some idle vats](deploys/backfill-omits-idle-vats.md)
- [The backfill after an upgrade skipped the step of a rolled-back class](deploys/backfill-skips-rolled-back-step.md)
- [A backfill never ended while the application created vats](deploys/backfill-waits-for-new-vats.md)
- [A deploy before the finalization stored jobs and tasks that 0.4.0 could not handle](deploys/built-in-classes-precede-finalization.md)
- [A call committed a hotfix's code with the exception of the replaced migration](deploys/call-keeps-failed-upgrade-across-hotfix.md)
- [A migration that converted an enum and changed a discriminant aborted](deploys/changed-discriminant-aborts-migration.md)
- [`migration status` stalled every node whose vats were not cached](deploys/class-counts-stall-cold-nodes.md)
- [An edited initializer or argument was refused as a change of another field's type](deploys/code-edit-changes-field-type.md)
- [A deploy changed a computed bound of a Counter unnoticed](deploys/computed-counter-bound-changes-unnoticed.md)
- [An object of 0.1.0 missed a computed initializer](deploys/computed-initializer-of-first-release-is-lost.md)
- [A correct conditional step aborted every call](deploys/conditional-step-aborts.md)
- [A new field that a constructor set indirectly stayed undefined](deploys/constructor-helper-field-is-undefined.md)
- [A deploy did not see parts of a field's declaration](deploys/content-omits-parts-of-declaration.md)
- [`deploy --convert` gave all objects of 0.1.0 one version](deploys/convert-ignores-header-version.md)
- [A deleted field returned after a rollback with a higher version](deploys/deleted-field-returns-after-higher-version.md)
- [A deleted field returned after a rollback](deploys/deleted-field-returns-after-rollback.md)
- [An unrelated deploy restored a deleted field](deploys/deleted-field-returns.md)
- [A deploy changed the method of a running job or of a pending task](deploys/deploy-changes-method-of-job-or-task.md)
- [A deploy left the entries of a former member, or made a member unusable](deploys/deploy-orphans-or-freezes-index-members.md)
- [A deploy removed the class of a task's `replyTo`, and the task ran for ever](deploys/deploy-removes-reply-class.md)
- [A deploy removed the reply method of a task of 0.4.0](deploys/deploy-removes-reply-of-earlier-task.md)
- [A deploy recreated a destroyed root](deploys/deploy-revives-root.md)
- [The deploy check trusted migrations that did not do the work](deploys/deploy-trusts-migration.md)
- [A deploy relied on a leader's uncommitted rows](deploys/deploy-trusts-uncommitted-rows.md)
- [A deploy relied on a deposed leader's search for messages](deploys/deposed-leader-omits-pending-message.md)
- [A change of a derived type deployed without a version](deploys/derived-type-changes-unchecked.md)
- [A destroyed index refused the removal of its field, and of `Indexed`](deploys/destroyed-index-refuses-deploy.md)
- [A destroyed task queue refused each change of its reply methods](deploys/destroyed-queue-keeps-reservations.md)
- [A deploy exchanged the names in an array pattern of a pending timer](deploys/destructured-parameters-exchanged.md)
- [A call aborted for rows that only its discarded execution needed](deploys/discarded-execution-fails-call.md)
- [The dry run accepted a migration that creates too many vats](deploys/dry-run-ignores-new-vats.md)
- [Nodes ran earlier code on the data of a later deploy, and after `deploy` had returned](deploys/earlier-code-follows-later-code.md)
- [An idle object ran a computed initializer with a later constant](deploys/edited-constant-changes-initializer.md)
- [An edited constant changes an old step through a condition or a variable](deploys/edited-constant-in-old-condition.md)
- [An old step called a method that a later version had changed](deploys/edited-helper-changes-old-step.md)
- [An edit of a literal default aborts an idle object of 0.1.0](deploys/edited-literal-default-aborts-old-object.md)
- [An idle object ran an initializer with a later value of another module](deploys/edited-module-changes-idle-object.md)
- [An old step calls an edited method through a reference](deploys/edited-remote-method-changes-old-step.md)
- [An idle object ran an old step or initializer with a later rate](deploys/edited-static-field-changes-idle-object.md)
- [A caught exception in an old step skipped a later step](deploys/exception-in-old-step-skips-new-step.md)
- [A node that once failed to load a deploy kept its old code, or none, for good](deploys/failed-load-is-never-repeated.md)
- [One failing migration made all waiting calls of a hot object commit alone](deploys/failed-upgrade-excludes-calls-from-stream.md)
- [An array that is filled with an enum member hides a renumbering](deploys/filled-array-hides-renumbered-enum.md)
- [Nothing enforced the deploy of the unchanged source](deploys/first-deploy-after-upgrade.md)
- [The first deploy after an upgrade missed edited imports, and refused unchanged sources](deploys/first-deploy-comparison.md)
- [The first deploy after an upgrade could renumber an enum that only supplies types](deploys/first-deploy-edits-type-only-module.md)
- [The first deploy after an upgrade did not compare packages](deploys/first-deploy-ignores-packages.md)
- [The first deploy over the code of 0.1.0 or 0.2.0 accepted renamings](deploys/first-deploy-misreads-unrecorded-names.md)
- [The first deploy refused a Counter that was refactored under 0.2.0](deploys/first-deploy-refuses-refactored-counter.md)
- [The first deploy after an upgrade from 0.1.0 refused the unchanged source](deploys/first-deploy-refuses-type-only-module.md)
- [The first deploy after an upgrade refuses an unchanged enum](deploys/first-deploy-refuses-unchanged-enum.md)
- [The first deploy after an upgrade could reorder definitions or redirect an `export *`](deploys/first-deploy-reorders-definitions.md)
- [A migration that read a getter aborted](deploys/getter-aborts-migration.md)
- [An upgrade omitted an overridden initializer that a helper class read](deploys/helper-class-reads-omitted-initializer.md)
- [A hotfix skipped or repeated steps](deploys/hotfix-changes-steps.md)
- [A step converted the new initializer of an idle object](deploys/idle-object-skips-initializer.md)
- [An idle object missed a step, and the deploy was accepted](deploys/idle-object-skips-step.md)
- [A deploy missed a change of a type behind `import("...")` or in a `declare module`](deploys/imported-type-is-unchecked.md)
- [A migration of an index that changed a member left a stale entry](deploys/index-migration-leaves-stale-entry.md)
- [An initializer kept the initial value of a new field that `migrate` filled](deploys/initializer-keeps-initial-value-of-new-field.md)
- [An object missed an initializer that an earlier release had deployed](deploys/initializer-of-earlier-release-is-lost.md)
- [A new initializer read a field that the same deploy converts](deploys/initializer-reads-field-of-same-deploy.md)
- [A new initializer did not replace the `undefined` of a parameter property](deploys/initializer-skips-undefined-parameter.md)
- [A migration that another one caused read a third object between two of that one's changes](deploys/inner-migration-reads-unfinished-one.md)
- [A deploy was refused for a concurrent deploy that did not exist](deploys/isolated-node-reports-false-conflict.md)
- [A deploy renamed the base class of a running job, which skipped the remaining objects](deploys/job-loses-its-subclasses.md)
- [A later initializer preceded an older step](deploys/late-initializer-precedes-old-step.md)
- [A deploy of a long expression ended a majority of the nodes](deploys/long-expression-crashes-nodes.md)
- [A new method or accessor hid an undeclared stored field](deploys/member-hides-undeclared-field.md)
- [An edit in the body of a method was refused as a change of a field's type](deploys/method-edit-changes-field-type.md)
- [`migrate` read a method in place of an undefined field](deploys/method-hides-undefined-field.md)
- [A migration read another object in the middle of its migration](deploys/migration-reads-unfinished-object.md)
- [A migration was repeated for each of thousands that interleaved with it](deploys/migration-repeats-for-each-inner-one.md)
- [A migration ran within the transaction of its first caller](deploys/migration-runs-within-caller.md)
- [A migration moved a renumbered enum member without converting it](deploys/moved-enum-member-is-misread.md)
- [A moved enum member passed for a converted one](deploys/moved-enum-member-passes-for-converted.md)
- [A migration ran twice after it moved within a hierarchy](deploys/moved-migration-runs-twice.md)
- [A property with the same name hid a stale one](deploys/namesake-hides-stale-property.md)
- [Nested migrations conflicted on additions to a Counter, and not on a stale read](deploys/nested-migrations-have-wrong-conflicts.md)
- [A new optional property or field got a value that a caller had stored](deploys/new-optional-name-reads-undeclared-value.md)
- [The check of a new optional property missed objects with enum flags, and the inputs of tasks](deploys/new-property-check-misses-values.md)
- [A new subclass was not compared with the arguments of a running job](deploys/new-subclass-misreads-running-job.md)
- [An old step creates an object that skips its migration](deploys/old-step-creates-unmigrated-object.md)
- [An idle object missed the initializer of a field that became optional again](deploys/optional-field-misses-intermediate-initializer.md)
- [An overridden initializer aborted an upgrade](deploys/overridden-initializer-aborts-upgrade.md)
- [An earlier release's application with many overrides did not load](deploys/overridden-initializers-exceed-load-limit.md)
- [An upgrade ran an overriding initializer out of order](deploys/overriding-initializer-runs-out-of-order.md)
- [An edited initializer of an overwritten field changed another field](deploys/overwritten-initializer-changes-reader.md)
- [Derived types missed rest and type parameters, and changed with any method beside `getRef(this)`](deploys/parameters-of-derived-types.md)
- [A revert that kept an unrelated field was no rollback](deploys/partial-revert-skips-step.md)
- [A paused leader committed a call with earlier code after `deploy` had returned](deploys/paused-leader-commits-earlier-code.md)
- [A deploy changed the meaning of a pending timer, or removed its method](deploys/pending-message-misread.md)
- [Deploying the unchanged source changed a migration that 0.1.0 left pending](deploys/pending-migration-of-first-release.md)
- [After a deploy, predictions search behind their stream, and their calls commit alone](deploys/prediction-searches-behind-its-stream.md)
- [A property changed to another enum of its field](deploys/property-changes-to-sibling-enum.md)
- [A query that spanned two deploys got a false `method_not_allowed`](deploys/query-keeps-rows-across-deploys.md)
- [A query failed with an exception that its object's `migrate` throws in no transaction](deploys/query-trusts-upgrade-in-memory.md)
- [A deploy changed the input of one queue unnoticed if another queue kept that type](deploys/queue-input-matches-another-queue.md)
- [A finished step of `migrate` ran again after its condition had risen](deploys/raised-condition-repeats-step.md)
- [A raised version was taken for a rollback](deploys/raised-version-as-rollback.md)
- [A step that recomputed a stale nested property aborted](deploys/recomputed-property-aborts.md)
- [The unchanged source over release 0.2.0 was refused with the remedy to deploy it first](deploys/refusal-names-unchanged-source.md)
- [A refused deploy let a concurrent one remove a class that has objects](deploys/refused-deploy-ends-retirement.md)
- [A deploy was reported as refused, and was installed](deploys/refused-deploy-is-installed.md)
- [The remedy for a new statement of `migrate` skipped it, or repeated an earlier step](deploys/remedy-skips-or-repeats-step.md)
- [Edits of a method that steps call exhausted the size limit of a bundle](deploys/remote-dependencies-exhaust-bundle-limit.md)
- [The history forgot a removed field whose name a migration assigned](deploys/removed-field-returns-stale.md)
- [Removing a map made entries of another unreadable](deploys/removed-map-blocks-other-map.md)
- [A removed property refused a namesake in another property](deploys/removed-name-refuses-other-parent.md)
- [A renamed property of an entry was refused in every nested object](deploys/removed-name-refuses-unrelated-property.md)
- [A removed field, property or enum value returned with another meaning](deploys/removed-name-returns.md)
- [A removed overriding initializer precedes an initializer of the base class](deploys/removed-override-precedes-base-initializer.md)
- [A migration left the members of a renumbered enum unconverted](deploys/renumbered-enum-left-unconverted.md)
- [The answer to a repeated deploy had no summary of its dry run](deploys/repeated-deploy-has-no-dry-run.md)
- [A deploy with `--accept-change` could not be repeated if a library had state](deploys/repeated-deploy-with-library-is-refused.md)
- [A step that replaced the previous one passed for a rollback](deploys/replaced-step-taken-for-rollback.md)
- [A deploy moved a rest parameter under a pending timer](deploys/rest-parameter-moves-under-timer.md)
- [A deploy succeeded and was not installed](deploys/result-commits-without-its-edit.md)
- [After 60 s of a partition, old code created objects of a dropped class](deploys/retirement-expires.md)
- [A conditional return in an old step skips the later steps](deploys/return-in-old-step-skips-new-step.md)
- [A retyped collection stored an entry that it then refused to read](deploys/retyped-collection-stores-unreadable-entry.md)
- [A revert that kept the version of a class acted as a hotfix](deploys/revert-keeps-version.md)
- [The second deploy after an upgrade exchanged the arguments of a job of 0.4.0](deploys/second-deploy-misreads-earlier-job.md)
- [A second enum made a correct migration abort](deploys/second-enum-aborts-migration.md)
- [A second enum in a union or an intersection made a correct migration abort](deploys/second-enum-in-union-aborts-migration.md)
- [A new step was refused because it shared a statement with a deleted one](deploys/shared-statement-refuses-new-step.md)
- [Earlier method signatures filled the bundle, and blocked all further deploys](deploys/signature-history-exceeds-bundle-limit.md)
- [Two deploys that the model of deploy histories found](deploys/sleeping-objects-skip-comparison.md)
- [Stale values still reached the newer code after a rollback](deploys/stale-field-after-rollback.md)
- [A stale total reached the newer code after a rollback](deploys/stale-total-after-rollback.md)
- [A stale value replaced the initializer of a new field](deploys/stale-value-replaces-initializer.md)
- [The check of `migrate` missed a call of `super.migrateX()`, and whitespace in a string](deploys/step-check-misses-edits.md)
- [A copy of a stale element counted as its replacement](deploys/step-copies-stale-element.md)
- [A new step in an override or in another file deployed without a version, and never ran](deploys/step-in-override-is-unchecked.md)
- [A step left a stale key whose value it had emptied](deploys/step-leaves-stale-key.md)
- [An object missed a step if an earlier release had deployed the version that it skipped](deploys/step-of-earlier-release-is-skipped.md)
- [A step that only read a stale field counted as recomputing it](deploys/step-reads-stale-field.md)
- [A skipped write into a stale object counted as recomputing it](deploys/step-skips-write-into-stale-object.md)
- [A step that only used a stale object counted as recomputing it](deploys/step-uses-stale-object.md)
- [An idle object misses a step that only calls or sends](deploys/step-without-field-write-is-missed.md)
- [A stored deploy that a node could not install was reported as refused](deploys/stored-deploy-reported-as-refused.md)
- [A call on a hot object set a timer for a method that a deploy was removing](deploys/streamed-timer-escapes-retirement.md)
- [Before the finalization, a subclass replaced a private method of `TaskQueue`](deploys/subclass-overrides-private-method-of-queue.md)
- [`super.migrate` skipped or repeated the step of a base class](deploys/super-migrate-skips-step.md)
- [A task that was enqueued during a dry run stopped its queue](deploys/task-during-deploy-stops-queue.md)
- [The input type of a task queue could never change](deploys/task-type-cannot-change.md)
- [A template literal hid the migration of a bundle of 0.1.0](deploys/template-literal-hides-migration.md)
- [A step that a deploy cannot analyze gives an idle object another value](deploys/unchecked-step-diverges.md)
- [An undeclared field that was `undefined` hid a newer method](deploys/undefined-field-hides-method.md)
- [Two changes of behavior for undeclared names were not in the changelog](deploys/unlisted-changes-of-undeclared-names.md)
- [An unneeded `--accept-change` in a script confirmed every later change](deploys/unneeded-acceptance-confirms-later-change.md)
- [An application that an unreleased build deployed does not load](deploys/unreleased-bundle-does-not-load.md)
- [A value that was stored without a type was read as another type](deploys/untyped-value-misread.md)
- [A call aborted for the upgrade of an object that it would not use](deploys/unused-upgrade-needs-lost-vat.md)
- [An idle object of 0.1.0 or 0.2.0 got a later initializer without a confirmation](deploys/upgrade-guesses-initializer.md)
- [An upgrade ignored an argument of `super`](deploys/upgrade-ignores-super-argument.md)
- [The upgrade of an object of 0.1.0 restored a deleted field](deploys/upgrade-restores-deleted-field.md)
- [A sequencer ran all upgrades of one call in one batch](deploys/upgrades-of-sequencer-exceed-its-batch.md)
- [After a deploy, the upgrades of calls stopped streams and refused their own requesters](deploys/upgrades-starve-their-requesters.md)
- [An accepted deploy turned the queued visits of a job into dead letters](deploys/visit-checked-against-wrong-deploy.md)
- [A deploy that widened a template literal type was refused](deploys/wider-template-type-is-refused.md)
- [A background thread kept the code of an abandoned deploy](deploys/worker-keeps-abandoned-code.md)

## directory

- [A live vat was marked as an abandoned spare](directory/abandoned-live-vat.md)
- [`node add` gave each node of a new host a failure domain of its own](directory/added-nodes-share-replicas.md)
- [The Helm chart gave one zone the majority of a vat](directory/chart-gives-zone-majority.md)
- [Cut links delay the repair of a dead node](directory/cut-links-delay-repair.md)
- [The drain command of 0.2.0 removed a node without copying its record](directory/drain-by-earlier-command.md)
- [A drain counted the time of its moves as silence](directory/drain-ignores-answers-during-moves.md)
- [A drain or a move was accepted and never ended](directory/drain-or-move-never-ends.md)
- [A drain or a repair waited for recovering disks that it did not need](directory/drain-waits-for-recovering-disks.md)
- [A node with an empty disk announced one shard](directory/empty-disk-announces-one-shard.md)
- [A failed `node add` left a joining member](directory/failed-add-leaves-member.md)
- [Vats kept two replicas in one failure domain](directory/failure-domains-not-restored.md)
- [An interrupted `node add` applied after the drain of its node](directory/interrupted-add-applies-after-drain.md)
- [A paused node applied an interrupted deploy or move, or a refused drain](directory/interrupted-command-applies-late.md)
- [A paused node reverted a later deploy or move](directory/late-copy-reverts-deploy.md)
- [Two nodes took back one leadership forever](directory/leadership-taken-back-forever.md)
- [A long checkpoint interval blocked a drain](directory/long-checkpoint-interval-blocks-drain.md)
- [A move waited for as long as the link from its leader to a destination was cut](directory/move-waits-for-cut-link.md)
- [A vat that was created while a node was down needed both other nodes](directory/new-vat-needs-both-founders.md)
- [New vats need the directory's majority](directory/new-vats-without-directory.md)
- [`/ready` became true for good before a node had its data](directory/ready-before-catch-up.md)
- [A shard that was deleted and added again stopped the creation of vats](directory/recreated-shard-stops-vat-creation.md)
- [A repair kept a destination that no replica reached](directory/repair-keeps-blocked-destination.md)
- [A returned node deleted a removed replica that had become the last copy](directory/returned-node-deletes-last-copy.md)
- [A successor's older copy made a node delete the newest one](directory/stale-successor.md)
- [`upgrade status` offered a way back that no node had](directory/status-offers-impossible-downgrade.md)
- [An isolated node's map was taken for the cluster's](directory/unconfirmed-cluster-map.md)
- [The upgrade from 0.2.0 cancelled a move to added nodes](directory/upgrade-cancels-move.md)

## disks

- [A node that had missed a rollback to before the first deploy made all nodes unready](disks/abandoned-deploy-makes-nodes-unready.md)
- [A vat that only an abandoned history had kept its disk stale](disks/abandoned-vat-keeps-disk-stale.md)
- [With the Helm chart, the restore of one volume snapshot lost commits](disks/chart-keeps-witness-on-data-volume.md)
- [After a `chmod -R` of running nodes, a power loss made every disk untrusted](disks/chmod-and-power-loss.md)
- [A `chown -R` and one failed disk stopped the cluster](disks/chown-and-empty-disk-lose-cluster.md)
- [A copied disk waited forever for a removed node](disks/copied-disk-waits-for-removed-node.md)
- [An old copy of a disk acknowledged a deposed leader](disks/copy-follows-deposed-leader.md)
- [A copied disk founded a vat a second time](disks/copy-founds-vat-again.md)
- [A power loss after an accepted copy destroyed the cluster](disks/copy-is-not-synced.md)
- [An old copy of a disk ended its checks on the evidence of a stale replica](disks/copy-trusts-stale-replica.md)
- [An old copy of a disk voted without the voters that had joined later](disks/copy-votes-after-old-snapshot.md)
- [A flipped bit in the last log write lost a commit](disks/corrupt-last-log-write.md)
- [A node refused its current data after its boot record was damaged](disks/damaged-boot-record-refuses-data.md)
- [A deleted surplus shard made its node count as unreachable](disks/deleted-shard-blocks-rollback.md)
- [On exhausted disks, a deletion stops the queries of its vat](disks/deletion-on-exhausted-disks-stops-queries.md)
- [A disk error named no file, or ended the node with SIGABRT](disks/disk-error-messages.md)
- [An empty disk confirmed an old copy](disks/empty-disk-confirms-old-copy.md)
- [An empty disk confirmed an old copy with unreplicated vats](disks/empty-disk-confirms-unreplicated-copy.md)
- [With equally slow disks, a node declared itself degraded](disks/equally-slow-disk-seems-degraded.md)
- [A former copy waited for a discarded disk](disks/former-copy-awaits-discarded-disk.md)
- [A disk that once was a copy refused its vote in later vats](disks/former-copy-refuses-new-vat.md)
- [Founders that got their permits back started an empty cluster](disks/founding-again-with-permits.md)
- [A damaged node moved the only copy of its vats aside](disks/joining-node-counts-as-replica.md)
- [Containers on new volumes founded existing vats again](disks/mounted-permits-found-cluster-again.md)
- [An old release opened an upgraded data directory](disks/old-binary-opens-upgraded-directory.md)
- [A disk from before the cluster grew led beside the real leaders](disks/old-disk-leads-after-growth.md)
- [An old disk made a healthy node discard its replicas](disks/old-disk-refutes-healthy-node.md)
- [A founding permit that was mounted as one file stopped its node](disks/permit-is-mount-point.md)
- [On slow disks, a node discarded every new spare vat](disks/pool-discards-slow-spares.md)
- [A node whose copied disk had proved old never voted for a repaired vat](disks/refuted-copy-withholds-vote.md)
- [A refuted disk discarded replicas that had no other copy](disks/refuted-disk-discards-only-copy.md)
- [A node that its peers had refuted voted with another shard, and acknowledged commits were lost](disks/refuted-node-votes-with-another-shard.md)
- [A start with a lower shard count deleted the last copies of lost vats](disks/removed-shard-deletes-last-copy.md)
- [A repeated `accept-rollback` did not report the cluster that it had closed](disks/repeated-rollback-hides-closing.md)
- [A repeated acceptance without the latest replica left transactions partial, and listed none](disks/repeated-rollback-hides-partial-transactions.md)
- [An old copy of a disk passed its witness after 64 starts](disks/restarted-copy-passes-witness.md)
- [Returning the original data directories emptied new vats](disks/returned-directories-lose-new-vats.md)
- [The return of a missing disk lost the vats that were created meanwhile](disks/returned-disk-loses-new-vats.md)
- [Disks that returned at the upgrade from 0.1.0 vouched for a vat of their replacements](disks/returned-disks-found-vat-again.md)
- [A rollback to copies from different times left transactions partial, and listed none](disks/rollback-hides-partial-transactions.md)
- [Accepted copies elected each other beside a later replica, or got no leader](disks/rollback-ignores-latest-replica.md)
- [A second rollback reinstated a vat that an abandoned deploy had migrated](disks/rollback-reinstates-abandoned-deploy.md)
- [`accept-rollback` took snapshots that were 50 ms apart for one moment, and listed no partial transaction](disks/rollback-takes-snapshots-for-one-moment.md)
- [Three rollbacks passed an intact witness](disks/rollbacks-that-passed-the-witness.md)
- [Partly open: a rolled-back block device loses commits while its witnesses are down](disks/rolled-back-device.md)
- [Each scan before a large row read that row from the file](disks/scans-reload-large-row.md)
- [A second `accept-rollback` reinstated the vats of an omitted node, and reported no partial transaction](disks/second-rollback-hides-partial-transactions.md)
- [A start on an old snapshot hid the next rollback](disks/second-rollback-passes-witness.md)
- [A node without replicas served data that its witness proved old](disks/single-node-serves-rolled-back-data.md)
- [On slow disks, clients and calls that create vats reported outages of a healthy cluster](disks/slow-elections-pass-for-outages.md)
- [On slow disks, healthy mirrors were replaced and healthy vats were reported as unavailable](disks/timeouts-ignore-sync-time.md)
- [A truncated log passed as intact](disks/truncated-log.md)
- [Two old copies from one stop lose commits](disks/two-old-copies.md)
- [After a rollback had undone a drain, the cluster directory lacked that node](disks/undone-drain-leaves-node-unlisted.md)
- [A disk that the accepted copies had never met returned as trusted](disks/unknown-disk-misses-rollback.md)
- [After the upgrade from 0.1.0, replacement disks vouched for a lost vat](disks/upgrade-founds-lost-vat.md)
- [A zeroed sector of the last log write lost a commit](disks/zeroed-log-sector.md)

## memory

- [Many vats became active together and stayed so, and the cluster refused every call](memory/active-vats-exhaust-memory.md)
- [The memory budget did not cap the block cache](memory/block-cache-exceeds-budget.md)
- [TLS state and spare capacity escaped the memory budget](memory/connection-state-exceeds-budget.md)
- [The engines of many shards filled the memory budget for good](memory/engines-of-shards-exhaust-memory.md)
- [An execution within the limits was `overloaded` forever](memory/execution-overloaded-forever.md)
- [One query that timed out made its node refuse every large call](memory/expired-query-keeps-its-room.md)
- [Freed results of 15 MB keep a node above its memory budget](memory/freed-results-stay-resident.md)
- [HTTP watches held results, their JSON and threads outside every limit](memory/http-watch-results.md)
- [Calls that read many long keys exceeded the memory budget](memory/long-read-keys-exceed-budget.md)
- [After the return of a lost vat, queued handlers kept the memory that they waited for](memory/queued-handlers-keep-vats-active.md)
- [Inboxes and queued handlers held the memory that they waited for](memory/queues-exhaust-memory.md)
- [The search for a race was outside the limits of a call](memory/race-search-exceeds-limits.md)
- [Requests without a token took a node far beyond its memory budget](memory/requests-exceed-memory-budget.md)
- [While the archive's spool was full, each restart admitted more log](memory/restarts-with-full-spool.md)
- [A change of the shard count filled the memory budget of a cluster with many idle vats](memory/shard-count-change-exhausts-memory.md)
- [The memory of other work turned a large message into a dead letter](memory/shortage-fails-handler.md)
- [Connections that sent nothing escaped the memory budget](memory/silent-connections.md)
- [Stalled HTTP uploads exceeded the memory budget, and left no room for valid calls](memory/stalled-uploads.md)
- [With several shards, topology requests without a token took gigabytes](memory/topology-responses.md)
- [Uploads of parts and waiting repeats had no bound in bytes](memory/uploads-and-repeats-without-bound.md)
- [One change copied a large result into the buffers of all its watchers](memory/watch-answers-copied-at-once.md)

## messages

- [Wrong answers about dead letters](messages/dead-letter-answers.md)
- [A deposed leader omitted the dead letters of its successor](messages/deposed-leader-omits-dead-letter.md)
- [The first tasks of a queue aborted concurrent async functions](messages/first-enqueue-aborts-concurrent-functions.md)
- [The backlog of messages grew without bound when handlers sent](messages/handlers-defeat-backpressure.md)
- [A long call blocked the other senders of its vat](messages/long-call-holds-channel.md)
- [A channel waited for the probe of each lost vat in turn](messages/lost-vats-detected-in-turn.md)
- [A handler with many lookups was `overloaded` forever](messages/many-lookups-block-channel.md)
- [A message overtook that of a transaction whose write its sender had read](messages/message-order.md)
- [Other work decided whether a handler with many lookups failed for good](messages/other-work-decides-row-limit.md)
- [A due timer never fired while calls kept cancelling it and aborting](messages/readers-starve-due-timer.md)
- [A handler that had waited kept its old time, so its timers fired early](messages/stale-handler-time.md)
- [A stalled channel got the senders of healthy channels refused](messages/stalled-channel-refuses-senders.md)
- [Handlers that needed a lost timeline stopped unrelated work](messages/stalled-handlers.md)
- [A stalled message blocked the timers of its channel](messages/stalled-message-blocks-timers.md)
- [The metric of undelivered messages fell to 0 while they were stalled](messages/stalled-messages-vanish-from-metric.md)
- [The stalled messages and timers of many vats delayed the timers of others](messages/stalled-work-delays-timers.md)
- [One deep input blocked a task queue, and large inputs ended its workers](messages/task-steps-depend-on-input.md)
- [A timer passed a message that waited for an undecided branch](messages/timer-passes-held-message.md)
- [The retries of stalled timers filled their vat's channel](messages/timer-retries-fill-channel.md)
- [A timer stayed pending after a clock step and growth from one node](messages/timer-stays-pending-after-growth.md)
- [A task reported `unknown` after its cancellation](messages/unknown-after-cancellation.md)
- [Work that waited for a new vat held a channel or a thread](messages/waits-for-new-vats.md)

## network

- [One cut link stopped the creation of vats, and got a healthy node declared dead](network/cut-link-to-directory-leader.md)
- [Datagrams kept dead TCP connections alive](network/dead-tcp-connection.md)
- [A follower counts as lost for up to 3 s after its cut has ended (open)](network/healed-follower-counts-as-lost.md)
- [A hot leader kept its timeline while a partition spread around it](network/hub-hides-cut-links.md)
- [Hosts with only IPv6 addresses formed no cluster](network/ipv6-host-names.md)
- [A late IPv6 name or a half-closed connection got no answer](network/listeners-miss-ordinary-clients.md)
- [A new hot leader told 600 nodes directly](network/new-leader-reports-directly.md)
- [A debug assertion of the QUIC library ended a node](network/quic-debug-assertion.md)
- [A relay's cut link lost a share of a hub's messages, and a failed relay closed a healthy stream](network/relay-with-cut-link.md)
- [Saturated nodes were degraded for cut links that were only slow](network/saturated-links-count-as-cut.md)
- [Paused relays cut a healthy node off](network/silent-relays.md)
- [A mirror that stalled was never degraded](network/stalling-mirror-is-never-degraded.md)

## queries

- [A leader at its limit for live queries stopped the watches that it had accepted](queries/full-leader-stalls-watches.md)
- [A query of many large rows stalled its node](queries/large-rows-stall-node.md)
- [A late upgrade of a failed round ended the query's next round](queries/late-upgrade-ends-next-round.md)
- [A long query restarted until its timeout](queries/long-query-outlives-history.md)
- [The offered lists of queries allowed a method that 0.4.0 refused](queries/offered-list-adds-query.md)
- [A query was an uncounted trial of a login](queries/query-bypasses-attempt-limit.md)
- [A query hung after one of its upgrades had failed](queries/query-hangs-after-failed-upgrade.md)
- [A query saw a client's second transaction without its first](queries/query-order.md)
- [A query that followed changing references restarted until it timed out](queries/query-restarts-without-bound.md)
- [A query showed calls of a hot object that then aborted](queries/query-sees-unchosen-batch.md)
- [A query showed a later turn of a vat without an earlier one](queries/query-skips-earlier-turn.md)
- [A watch kept a replaced token in its result](queries/watch-keeps-replaced-token.md)
- [Watchers of a query that read the time updated each other for ever](queries/watchers-of-time-update-each-other.md)

## record

- [The record listed a change for an aborted call of a hot object](record/aborted-streamed-call-in-record.md)
- [One node's fault hid the archive from all readers](record/archive-read-through-one-node.md)
- [After a quick restart, the record's `clock` reversed sequential calls](record/clock-reverses-sequential-calls.md)
- [`vatline logs` showed part of a transaction](record/console-shows-torn-read.md)
- [`vatline logs` had the lines of a call that aborted](record/console-shows-uncommitted-call.md)
- [A follower missed a rollback while no node could check its witnesses](record/cursor-without-witness-nodes.md)
- [A cursor's rollback check misjudged nodes that were down or not asked](record/cursor-witnesses-of-absent-nodes.md)
- [A deposed leader confirmed a stale end of the record](record/deposed-leader-ends-record.md)
- [Readers got turns that a rollback had discarded](record/discarded-turns.md)
- [A drain removed a running node without its record](record/drain-removes-node-without-copy.md)
- [The last turns of an archive that ended were never uploaded](record/drain-strands-adopted-archive-spools.md)
- [The test of a drain's upload failed now and then, and a drain could leave entries behind](record/drain-test-expects-empty-spool.md)
- [Draining a timeline's nodes in turn lost its record](record/drained-record.md)
- [Concurrent drains told followers to skip turns](record/drains-report-turns-as-expired.md)
- [An empty disk confirmed a deposed leader's end of the record](record/empty-disk-confirms-leader.md)
- [Uploads that could never succeed were reported as resumed](record/failing-uploads-reported-as-resumed.md)
- [A node's first upload went to the mount point of a missing volume](record/first-upload-to-mount-point.md)
- [A follower accepted timelines that do not exist](record/follower-accepts-unknown-timelines.md)
- [A TypeScript follower never learned that a seed had moved](record/follower-keeps-old-seed-address.md)
- [After a return to old data directories, a follower skipped new turns](record/follower-skips-turns-after-rollback.md)
- [One step of a follower activated several sets of idle vats](record/follower-step-activates-too-many-vats.md)
- [Followers of the record never got the turns of idle vats](record/followers-miss-idle-vats.md)
- [An object's history omitted transactions of release 0.1.0](record/history-omits-first-release.md)
- [An object's history succeeded without the turns of stopped nodes](record/history-omits-stopped-nodes.md)
- [A stopped node that was draining or joining blocked `skip_to_end`](record/inactive-node-blocks-skip-to-end.md)
- [A host with a majority of the nodes uploaded to an empty mount point](record/majority-host-uploads-to-mount-point.md)
- [The outbound example could skip a payout](record/outbound-skips-payout.md)
- [A follower that stored its pages as advised saw parts of transactions](record/pages-split-transactions.md)
- [A polling follower kept all vats active](record/polling-follower-keeps-vats-active.md)
- [Pruning the archive blocked the reads of a timeline](record/pruned-archive-blocks-reads.md)
- [Readers of the record asked the former leaders of vats that had become idle](record/readers-ask-former-leaders.md)
- [The record described rows, and not what had committed](record/record-descriptions.md)
- [Readers took a majority of answering nodes for a confirmed end](record/record-end-without-leader.md)
- [Readers took what one replica had for the end of the record](record/record-end.md)
- [Slow pages stopped the followers of the record](record/record-follower-collapse.md)
- [The record omitted changes of a large call](record/record-omits-changes-of-large-call.md)
- [A node's record reported a gap in turns that it had](record/record-reads-shorter-run.md)
- [One argument ended every node that read its turn](record/record-reserved-key.md)
- [A search by id denied calls that it could not see](record/record-search-by-id.md)
- [The record presented the hybrid clock as a date](record/record-times.md)
- [A node that was behind served turns with `class: null`](record/record-unknown-class.md)
- [A replaced archive had no restorable point for up to 256 uploads](record/replaced-archive-continues-series.md)
- [The age of the restorable point was too high on a node with several shards](record/restorable-age-sums-shards.md)
- [A return to old data directories lost the new turns of the archive](record/rollback-loses-archived-turns.md)
- [A follower reported a rollback as `record_expired`](record/rollback-reported-as-expiry.md)
- [A search by id omitted a call that had left the nodes](record/search-by-id-hides-expired-turns.md)
- [The search for the record's end kept all idle vats active](record/search-for-end-activates-all-vats.md)
- [A read error removed turns from the archive's spool](record/spool-read-error.md)
- [A removed replica discarded its last turns](record/turns-of-removed-replica.md)
- [An unchanged follower got a timeline's turns out of the order of their indexes](record/turns-out-of-index-order.md)
- [Nodes uploaded into the mount point of a missing archive volume](record/unmounted-archive-passes-as-empty.md)
- [A stopped node without a witness blocked a valid cursor](record/unrelated-node-blocks-valid-cursor.md)
- [Discarded turns were shown as committed, and hid their replacements](record/unverified-turns.md)

## replication

- [A vat that became idle kept two replicas](replication/deactivation-skips-repair.md)
- [The serials of a diverged replica removed or excluded healthy replicas](replication/diverged-replica-removes-healthy-one.md)
- [Replicas that disagreed on a committed entry kept serving](replication/diverged-replicas-serve.md)
- [A clock that ran fast fired timers early while a third node was down](replication/drifting-clock-fires-timers-early.md)
- [A replica of an abandoned history, with no known conflict, made a new voter delete itself](replication/foreign-removal-deletes-new-voter.md)
- [Three bugs of idle vats](replication/idle-vats.md)
- [A replica of an abandoned history won elections at the upgrade, and overwrote acknowledged calls](replication/later-member-overwrites-commits.md)
- [Calls timed out while a majority needed a snapshot](replication/majority-needs-snapshot.md)
- [During a move, one failure domain held half or most of the voters](replication/move-gives-domain-a-majority.md)
- [A retry cancelled an election on slow disks](replication/retry-cancels-slow-election.md)
- [A cluster whose disks were all slow stopped committing](replication/slow-syncs.md)
- [A snapshot replaced a refuted replica that had later commits](replication/snapshot-replaces-newer-replica.md)
- [A stalled shard moved its clock ahead by the stall](replication/stall-moves-clock-ahead.md)
- [A node with a stalled checkpoint kept leading, and refused all writes](replication/stalled-checkpoint.md)
- [On two nodes, a timer that was set on a clock that was behind fires early after its correction](replication/timer-early-after-correction-of-two-clocks.md)
- [A cluster of two nodes did not detect the step of a clock](replication/two-node-clock-step.md)
- [A timeline with two voters never recovered from the loss of one](replication/two-voters.md)
- [A wrong clock that only one peer contradicted fired timers](replication/unconfirmed-clock-fires-timers.md)
- [An emptied node got no replica of a timeline whose move a rollback had undone](replication/undone-move-leaves-emptied-node-without-replicas.md)
- [The start of a snapshot deleted the replica that it would replace](replication/unfinished-snapshot.md)
- [A wrong clock counted again after an outage](replication/wrong-clock-after-outage.md)

## runtime

- [An abandoned thread's result was taken for that of its rerun](runtime/abandoned-thread-answers-rerun.md)
- [The polls of array searches took a program beyond its CPU limit](runtime/array-search-exceeds-cpu-limit.md)
- [A built-in function blocked the protocol thread](runtime/builtin-blocks-protocol-thread.md)
- [A call missed a queued `PersistentMap.set`](runtime/call-misses-queued-write.md)
- [A call copied an object once for each argument that shared it](runtime/call-splits-shared-arguments.md)
- [A compiled class had callable private methods and no guards](runtime/compiled-class-exposes-private-method.md)
- [A namespace failed to load, and static constants were shared](runtime/constants-beside-libraries.md)
- [The data types of `vatline` refused every argument](runtime/data-types-without-guards.md)
- [Dates, Chinese text and a function's name differed from Node.js](runtime/dates-and-collation.md)
- [A changed copy of an entry was lost after two writes, and a stored one was reported as lost](runtime/entry-copy-has-wrong-source.md)
- [The new rule for copies of entries lost a debit, and aborted correct programs](runtime/entry-copy-rule-loses-and-refuses-changes.md)
- [A change of an entry's copy was lost if a value from another copy equaled it](runtime/equal-value-hides-lost-entry-change.md)
- [A cursor escaped the range of `listPage`, and `{ ...this }` returned an index's own reference](runtime/index-gives-excess-authority.md)
- [An index took an accessor for a field, and a deleted field for none](runtime/index-misjudges-fields.md)
- [A job counted the retry of a dead letter before its failure](runtime/job-counts-retry-before-failure.md)
- [The token of `job run` allowed the job's internal methods, and other objects than the root could start a job](runtime/job-gives-excess-authority.md)
- [A job stayed `running` after one of its own steps had failed, and kept the cursors of discarded visits](runtime/job-hides-its-failed-step.md)
- [One lost vat or large arguments stopped a whole job](runtime/job-opens-vats-in-one-transaction.md)
- [A job skipped vats when abandoned spares returned](runtime/job-skips-vats-after-spare-returns.md)
- [A repeated join reordered entries, and a failed one left a membership](runtime/join-reorders-or-half-joins.md)
- [Objects shared a mutable constant that a library had returned](runtime/library-constant-shared.md)
- [A library with state aborted the nodes under `RLIMIT_DATA`](runtime/library-under-data-limit.md)
- [Two objects shared an array that was nested in a zod default](runtime/library-value-shared.md)
- [A call that reached a missing method logged nothing](runtime/missing-method-drops-console-lines.md)
- [Objects grew past their size limit](runtime/object-size.md)
- [A member's method replaced a private method of `Indexed`](runtime/own-method-replaces-index-update.md)
- [A refused allocation crashed the node](runtime/refused-allocation-crashes.md)
- [The members of a replaced or destroyed index could not change, leave or be destroyed](runtime/revoked-or-destroyed-index-freezes-members.md)
- [A scan could not continue after a key of the maximal size](runtime/scan-refuses-bound-after-long-key.md)
- [A changed copy of an entry and a non-enumerable property were dropped without an error](runtime/silently-dropped-writes.md)
- [A spread of a template, of an array or of two entries had the wrong source](runtime/spread-has-wrong-source.md)
- [State outlasted a transaction or a failed `tryCall`](runtime/state-outlasts-call.md)
- [Precise types became `any`](runtime/types-become-any.md)
- [A failed `tryCall` kept a write that it had frozen](runtime/undo-of-frozen-value.md)
- [A failed `tryCall` restarted its caller's loop](runtime/undo-restarts-loop.md)
- [`this` of an undone call denoted another object](runtime/undone-object-handle.md)
- [The watchdog charged other threads' CPU time to an execution](runtime/watchdog-charges-other-threads.md)
- [A call whose timeout was shorter than the watchdog's got no outcome](runtime/watchdog-failure-without-outcome.md)
- [The write barrier aborted correct calls](runtime/write-barrier-aborts.md)
- [Limits counted replaced and undone writes, repeated lookups and undone vats](runtime/write-limit-counts-replaced-writes.md)

## secrets

- [Requests without a valid token activated idle vats](secrets/anonymous-requests-activate-vats.md)
- [`convert-tokens` silently skipped tokens](secrets/convert-tokens-skips.md)
- [A default backup yielded the root token of the live cluster](secrets/default-backup-has-cluster-key.md)
- [A deploy could overwrite a rotated root token](secrets/deploy-overwrites-root-token.md)
- [A drained node fetched each new cluster key](secrets/drained-node-fetches-secrets.md)
- [A node that was installed again confirmed retired secrets](secrets/empty-disk-confirms-secrets.md)
- [A container ignored its new secrets, members and permit](secrets/entry-point-ignores-changed-files.md)
- [With an outdated cluster directory, `accept-rollback` changed two disks and then failed at a drained node](secrets/failed-rollback-changes-disks.md)
- [A reinstalled cluster accepted its predecessor's tokens as arguments](secrets/foreign-token-in-arguments.md)
- [The HTTP gateway routed tokens before anything had verified them](secrets/gateway-routes-invalid-tokens.md)
- [An HTTP watch got stack traces with a retired credential](secrets/http-watch-outlasts-credential.md)
- [An interrupted `node add` blocked rotations of the certificates](secrets/interrupted-add-blocks-rotation.md)
- [Logs had the session of a numbered id, with which one caller could decide the outcomes of others](secrets/logs-show-sessions.md)
- [One lost secrets file made a replaced token commit again](secrets/lost-secrets-file-revives-token.md)
- [`/metrics` showed arguments that an application had used as field names](secrets/metrics-show-field-names.md)
- [A deeply nested field blocked `rotate token`](secrets/nested-field-blocks-rotation.md)
- [A node that had missed a rotation trusted its own secrets](secrets/node-with-outdated-secrets.md)
- [The command of 0.2.0 converted a replaced token into the live one](secrets/old-command-converts-replaced-token.md)
- [An old disk confirmed its node's retired secrets](secrets/old-disk-confirms-secrets.md)
- [One in 2^20 facets of release 0.2.0 was taken for the object's own reference](secrets/old-facet-taken-for-own-reference.md)
- [A limit: an object's own timer of 0.1.0 becomes a dead letter after `replaceRef`](secrets/old-timer-after-replace-ref.md)
- [The record showed the sessions of the HTTP gateways](secrets/record-shows-gateway-sessions.md)
- [The repeat of a committed call read as without effect after a rotation](secrets/repeat-with-replaced-token.md)
- [A restore accepted a key from before its backup](secrets/restore-accepts-older-key.md)
- [After a restore, `replaceRef` returned the token of a revoked holder](secrets/restore-reissues-token.md)
- [A default restore revived replaced tokens](secrets/restore-revives-tokens.md)
- [`accept-rollback` fails while a node runs whose drain `rotate operator-credential` has followed](secrets/rollback-of-drain-after-credential-rotation.md)
- [`accept-rollback` failed while a node ran whose drain a rotation had followed](secrets/rollback-of-drain-refused-after-rotation.md)
- [An accepted rollback made revoked references work again](secrets/rollback-undoes-revocations.md)
- [An accepted rollback revived a replaced token](secrets/rollback-undoes-rotation.md)
- [Leads on rotations and salvages](secrets/rotation-and-salvage-leads.md)
- [A rotation made `node add` deny a node that it had added](secrets/rotation-denies-added-node.md)
- [`rotate` reported success and left the live secret working](secrets/rotation-leaves-live-secret.md)
- [Interrupted, forced and large rotations locked out clients, a node or the operator](secrets/rotation-locks-out.md)
- [A rotation succeeded while a vat's majority still had the old secret](secrets/rotation-misses-timeline-majority.md)
- [A rotation of the certificates locked out a node that was being added](secrets/rotation-omits-added-node.md)
- [A rotation made running commands report a false refusal](secrets/rotation-reports-false-refusal.md)
- [A rotation took a restarted node's older version for the stored one](secrets/rotation-trusts-restarted-node.md)
- [Calls with a replaced token committed for seconds after the rotation](secrets/running-call-outlasts-rotation.md)
- [`deploy --check` and `dead-letters list` printed the tokens in strings](secrets/samples-show-tokens.md)
- [A rotation of the credential succeeded and left the leaked one working](secrets/second-credential-rotation.md)
- [A secrets file that was lost during the upgrade from 0.2.0 revived a token](secrets/secrets-lost-at-upgrade.md)
- [Logs, errors and the record showed tokens](secrets/tokens-in-output.md)
- [A member whose drain a rollback had undone got no rotation](secrets/undone-drain-withholds-secrets.md)
- [A watch with a replaced token got the data of a later error](secrets/watch-error-after-rotation.md)
- [A task worker hung when its token was replaced during a call](secrets/worker-hangs-after-rotation.md)

## streams

- [A hot object stayed locked although all its timelines were healthy](streams/hot-object-blocks-without-directory.md)
- [A mirror that returned did not decide the pending batches](streams/mirror-lacks-chosen-batch.md)
- [On 6 nodes, the loss of the hot timeline locked healthy accounts](streams/mirrors-on-sequencer-nodes.md)
- [A sequencer that answered and could not decide kept its participants locked](streams/partial-partition-locks-connected-vat.md)
- [A call that timed out was repeated as the youngest, and starved](streams/repeat-loses-its-age.md)
- [Calls that were repeated after short timeouts made a hot object commit one call at a time (partly open)](streams/repeat-loses-its-locks.md)
- [Three suspicions about streams](streams/stream-leads.md)
- [A streamed call took an object above its size limit](streams/streamed-write-exceeds-object-limit.md)

## testing

- [The benchmark reported false violations after a long outage](testing/benchmark-unresolved-calls.md)
- [The availability check blamed an outage for a refusal after it](testing/checker-refusal-after-outage.md)
- [The fault tests stalled their own proxies](testing/fault-proxies-stall.md)
- [A late timer failed the fault tests' check of the record](testing/late-timer-fails-record-check.md)
- [No fault test had idle vats](testing/no-fault-test-with-idle-vats.md)
- [One seed decided marginal figures of the simulator](testing/one-seed-decides-marginal-figures.md)
- [The loads' partitions dropped no packet between nodes](testing/partitions-dropped-no-packets.md)
- [Two tests of the record timed out on a saturated machine](testing/record-tests-time-out.md)
- [Bugs that the simulator found](testing/simulator-bugs.md)
- [The simulator guessed no rows, left drains unfinished, and failed some correct runs](testing/simulator-gaps.md)
- [CI checked few examples of the manual](testing/unchecked-manual-examples.md)

## tools

- [`assertEqual` accepted any two iterators or buffers](tools/assert-equal-without-properties.md)
- [A closed output turned a failure into exit status 0](tools/closed-output-is-success.md)
- [A timeline's page named another cause on each load](tools/console-error-depends-on-reply-order.md)
- [The console miscounted dead letters](tools/console-miscounts-dead-letters.md)
- [The console said "Healthy" on a closed cluster, and named the wrong nodes](tools/console-says-false-things.md)
- [`rotate convert-tokens` skipped a file in UTF-16](tools/convert-tokens-in-utf16.md)
- [`vatline dev` ignored a save after a refused deploy](tools/dev-ignores-save-after-refusal.md)
- [A failed assertion in the handler of a task passed its test](tools/failed-assertion-in-task-handler.md)
- [`vatline test` skipped timers and failed correct tests with 10,000 vats](tools/idle-vats-in-tests.md)
- [`import` dropped, misread or repeated rows, and exited with 0](tools/import-reads-other-rows.md)
- [`inspect` failed on a deeply nested field](tools/inspect-deep-value.md)
- [`inspect` could not list large entries](tools/inspect-large-entries.md)
- [`--json` printed no document for an error before the request](tools/json-without-error-document.md)
- [`logs --follow` omitted a node that was added later](tools/logs-omit-added-node.md)
- [The deploy that created the root printed no token](tools/root-token-after-failed-deploy.md)
- [Three documented examples failed](tools/stale-examples.md)
- [`status` was clean while a replica needed a snapshot](tools/status-hides-lag.md)
- [`status` tolerated a failure despite a cut link](tools/status-ignores-cut-link.md)
- [A test passed other arguments than the Node.js client](tools/test-arguments-differ-from-client.md)
- [`vatline test` missed the application above the working directory](tools/test-in-subdirectory.md)
- [`vatline test` omitted dead letters during a handover, and ignored a nested test](tools/test-runner-handover.md)
- [`vatline test` repeated a long turn for each lookup](tools/test-runner-repeats-execution.md)
- [`vatline test` gave false passes and false failures](tools/test-runner-verdicts.md)

## transactions

- [Calls that started after a loss locked healthy objects](transactions/calls-after-a-loss.md)
- [A call that kept conflicting committed with an earlier time](transactions/conflicting-call-keeps-old-time.md)
- [A call started after its timeout, when a partition ended](transactions/expired-call-runs.md)
- [A failed call with `newVat` used up a spare](transactions/failed-call-uses-spare.md)
- [A call that expired during the election of its idle vat was executed](transactions/held-call-gets-new-timeout.md)
- [On slow disks, each attempt of a large call was aborted by its own timeout](transactions/large-call-on-slow-disks.md)
- [A lost timeline left cells of healthy ones locked](transactions/locks-after-lost-timeline.md)
- [A call that scanned up to `Date.now()` never committed](transactions/new-time-starves-retries.md)
- [The orphaned prepare of a large call kept its locks for 10 s](transactions/orphaned-large-prepare.md)
- [The reservation of a long call outlived its leader by up to 10.5 s](transactions/orphaned-reservation.md)
- [A replica that had a commit gave no outcome without a majority](transactions/outcome-without-majority.md)
- [A call that never ran aborted its transaction for a lost timeline](transactions/queued-call-names-lost-timeline.md)
- [A call starved when its waits outlasted its reservations](transactions/reservation-expires-during-wait.md)
- [Results never expired](transactions/results-never-expire.md)
- [A small scan failed for rows that it had not asked for](transactions/scan-limits.md)
- [Two fixes made transactions with large scans hang](transactions/scan-validation.md)
- [A transaction whose parts take over 20 s to arrive never commits](transactions/slow-upload-never-commits.md)
- [A call whose votes outlast the recovery timeout never commits](transactions/slow-votes-are-recovered-for-ever.md)
- [A long call, a long query, sending calls and a query's upgrades starved](transactions/starvation.md)
- [The bounds of an undone counter made a call conflict for ever](transactions/undone-counter-bounds-hang-call.md)
- [Calls failed for good on rows that no committed state had](transactions/unvalidated-failures.md)
