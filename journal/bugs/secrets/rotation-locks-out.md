# Interrupted, forced and large rotations locked out clients, a node or the operator

**Finder:** the `access` tester, a model.

| Script in `access/` | Symptom and cause | Fix | Test |
|---|---|---|---|
| `repeated_certificate_rotation_locks_out_clients` | A repeat after an interrupted last step saw one authority and added another, which used up a cross certificate. `rotate token --keep-old` likewise staged another token | `rotation.json` names the running command until it succeeds, and a repeat only continues it | `repeating_the_last_step_of_a_certificate_rotation_creates_no_further_authority`, `repeating_an_interrupted_replacement_stages_no_further_token` |
| `interrupted_rotation_empties_root_token` | `root.token` was truncated in place | It is replaced atomically and synced | `the_root_token_is_replaced_atomically` |
| `k10_forced_rotation_overwrites_local_certificate` | A local node that got the version from a peer overwrote the certificate that the operator had put into its file | The writer keeps a stored certificate of the newest authority | `secrets_from_a_peer_keep_the_new_certificate_in_the_file_of_a_local_node` |
| `secrets_outgrow_frame_and_block_rotations` | Each salt was copied into every retired key. With seven keys of 10,000 replaced tokens, the document exceeded a frame | A salt stays with its own key, and nodes get retired keys without salts | `an_update_does_not_grow_with_the_replaced_tokens_of_retired_keys` |

A repeated `rotate token root` without `--keep-old` still replaces the token again if `root.token` already has the new one, since that one may
have leaked meanwhile.
