# A recovery took the uploads of empty disks for proof that a vat had not started

**Found by** an independent tester, a model: `open/leads/recovery_omits_vat_of_emptied_founders`.

**Symptom.** A new vat's founders lost their disks before their next upload. `restore --until latest` exited with 0, and had only the other side of that vat's transactions.

**Cause.** A majority of founders with a fence and no report proves a vat unstarted. A node uploaded such a fence while it started, and on a disk that had replaced the one with the vat.

**Fix.** A node's fence is 0 while its disk is not trusted. That alone failed the script, because an empty disk is trusted at once. So the reports also have the first vat that the disk covers,
and a founder counts only for the vats from that one on. It is a report under a reserved timeline id, which 0.4.0 reads and ignores, so it needs no cluster version.

**Limit.** The uploads of 0.4.0 lack it, and count for all vats.

**Tests.** `a_capture_reports_each_change_of_the_vats_that_its_disk_covers`, which failed before, and `only_disks_that_cover_a_vat_prove_that_it_has_not_started`.
