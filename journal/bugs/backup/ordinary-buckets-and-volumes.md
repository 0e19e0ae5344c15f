# Ordinary buckets, images and volumes stopped a backup

**Found by** independent testers, models, with mocks of S3. Amazon S3 itself was not tried.

| Script in `ecosystem/` | Cause | Fix | Test |
|---|---|---|---|
| `object_lock_bucket_refuses_uploads` | Uploads had no checksum, which a default retention requires | SHA-256 on each upload | `upload_has_a_checksum_header` |
| `short_s3_outage_fails_backup` | The library's limit of 10 retries ended them after 3 s | Only the time of 40 s limits them | `upload_is_repeated_beyond_the_default_retry_count` |
| `plain_http_s3_needs_system_certificates` | The HTTP client loads the trust store even if it never uses TLS | An `http://` endpoint with an access key loads none | `s3_endpoint_on_plain_http_needs_no_system_certificates` |
| `volume_root_refused_as_not_empty` | `lost+found` counted as content | `backup` and `restore` ignore it, and keep it | `backup_and_restore_accept_the_root_of_a_new_volume` |

**Cost.** The server must accept SHA-256 checksums.
