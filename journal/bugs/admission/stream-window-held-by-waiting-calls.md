# Calls that waited for a vat stopped the other calls of a hot object

**Found by** the `streams` tester, a model (D82). Script: `streams/calls_awaiting_vats_fill_stream_window`.

**Symptom.** Without the directory, 300 purchases that also created a vat stopped all plain purchases for 10 s.

**Cause.** A call enters its stream's window before its fetches, and kept its share however long they took.

**Fix.** It leaves the window while it waits for a vat or a deploy, or for another timeline than the sequencer that is suspected or has not answered within the recovery
timeout. A wait for the sequencer still counts, since that is the congestion that the window limits.

**Test.** `stream_faults::calls_that_wait_for_a_lost_timeline_leave_the_window_of_their_stream`.
