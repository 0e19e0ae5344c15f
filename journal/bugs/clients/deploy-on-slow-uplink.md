# On a slow uplink, a deploy was uploaded again and again

**Finder:** the `reports` tester, a model (D75). **Script:** `reports/deploy_never_ends_on_slow_uplink`.

**Cause:** the ping waited behind the upload, so the node was suspected. The client dropped that copy's answer and sent another, on the same uplink.

**Fix:** an operator request above 8 KiB leaves its node only when the connection ends. `TCP_NOTSENT_LOWAT` keeps the kernel's unsent bytes near 16 KiB, so each
write of that size shows progress, and the connection lasts. The link's acknowledgements cannot serve: it does not acknowledge bytes on TCP.

The script's 1 MB at 4 Mbit/s now takes 3 s and 1.4 MB, instead of a timeout after 30 MB.

**Test:** `slow_upload_is_not_repeated`. Only the script covers the socket option.

**Cost:** the Rust client writes in parts of 16 KiB. A deploy leaves a paused node after about 4.5 s instead of 0.4 s.
