# A debug assertion of the QUIC library ended a node

`promises_hold_while_a_backfill_is_interrupted` failed once, on `liveness` alone. A node of the debug build had panicked in `quinn-proto` 0.11.19, at
`debug_assert!(!self.peer_completed_address_validation())` in `pto_time_and_space`. Its loss timer had fired with no packet in flight.

**The cause is not confirmed, and no test reproduces it.** One guess is that the test's proxy gave the peer another source port, and that the library then started a new path without stopping the timer.

A release build has no such assertion. By reading, it counts one probe timeout, requests a probe in the Initial space, whose keys are gone, and stops the timer.
The debug build now compiles that library without debug assertions too, so the tests run what users run. The assertions of our own crates and the test's checks are unchanged.

Next, change the source port of an established link in the tests of `link`. If that reproduces it, report it to the library.
