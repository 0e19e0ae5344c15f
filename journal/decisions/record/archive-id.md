# The operator initializes the archive

**Problem.** An empty mount point and a new archive are the same to every system call. Nodes voted with marker files: first [a majority of the members](../../bugs/record/first-upload-to-mount-point.md),
then also [of the hosts](../../bugs/record/majority-host-uploads-to-mount-point.md). On one host no vote can tell, so a node uploaded to the mount point and deleted its spool.

**Decision.** `vatline archive init` writes a random id, and no node uploads or reads without it. The vote is deleted. This was once rejected because it would stop
existing archives, so a directory with this cluster's objects or markers is adopted.

| Option | Why not |
|---|---|
| A constant file, and adoption at any time | An unmount during an upload leaves objects in the mount point. The node would adopt those, and delete its spool. So it stores the first id that it reads, and adopts nothing afterwards |
| The command writes the file itself | Its host need not have the volume, and a relative location depends on the node |
| One node writes the id at once | If that node lacks the mount, it uploads before the command can report it. So it first writes a file that all nodes must see |
| A repeated `init` creates a missing id | A provisioning script would then accept a mount point. That needs `--replace` |
| An id in buckets too | A bucket that is unreachable fails by itself |

**Cost.** A new directory needs one command while all nodes answer. Until then spools grow, and `status`, the log and the existing alert say so.

**What remains.** The command believes an operator who runs it on the mount point of a single host.

**Tests.** `a_single_node_keeps_its_turns_until_the_mounted_archive_is_initialized`, `an_archive_is_initialized_only_if_all_nodes_share_its_directory`, and those of adoption in `archive/tests.rs`.
