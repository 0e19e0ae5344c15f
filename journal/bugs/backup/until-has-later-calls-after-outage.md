# `restore --until TIME` with a time in an outage has calls from after the restart

**Fixed** by [refusing such a time](../../decisions/backup/recovery-names-a-cut.md). The rest of this entry describes the deleted conversion.

**Found by** a tester, which is a model: `open/recent/until_has_calls_from_after_outage`. It is a regression of [the fix for omitted calls](until-omits-call-after-outage.md), which stays, since that bug was worse.

**Symptom.** The hybrid clock is ahead of the wall time, and all nodes fail. After the restart, the directory's leader changes before its first upload. A recovery to a time in the outage is whole, and has calls that began after the restart.

**Cause,** by reading. The directory's entries have no time, and no header is of their term's leader. They count up to TIME plus the offset from before the outage. The hybrid clock stood still in the outage, so after the restart it stays
below that bound for as long as the outage had lasted at TIME.

**Rules that were considered,** on paper only. Each lowers the cut, and none could be shown to keep every acknowledged call.

| Limit an entry without a time by | Why it can omit a call |
|---|---|
| The lowest clock of any entry that follows TIME | Followers do not observe the clocks of entries, so another leader can log a lower clock after TIME than that of an acceptance before it. That all series end before TIME does not help: a node runs on after its last header, and starts before its first |
| The highest clock at which each node is known to have passed TIME | It omits nothing, but a node that leads only the directory gives no such clock before its first header, which is above the later calls |
| The offset of the first headers after the restart | It needs proof that the term began after the restart. A term that began between the last upload and the outage leaves the same reports, and its calls were omitted by exactly this bound |
| The arrival of the attempt that an acceptance names | The directory's other entries, such as a move or a deploy, belong to no call and still extend the cut |

A time in each entry of the directory would settle it, and changes the stored format.

**Workaround.** Name a time just after the start of the outage, when the bound has not yet grown. With 10 ms after it, the script had no later call in 2 of 2 runs.
Another tester's load, which killed all nodes twice, once had calls from 3.5 s after such a time, and did not repeat that in three runs. So the cause above may be incomplete.
