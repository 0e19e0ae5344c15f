# Logs, errors and the record showed tokens

**Finders:** the `review` and `access` testers, which are models.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `review/debug_log_shows_rows_and_tokens` | At level `debug`, the log had whole rows of a hot object | `Debug` of rows, keys and cells printed their bytes | It prints only sizes | `debug_output_has_no_contents` |
| `access/command_line_errors_show_tokens` | `vatline rotate TOKEN` and other mistakes repeated the token | Nothing redacted the errors of the parser or of a command | `main` redacts both | `an_error_of_the_command_line_hides_tokens` |
| `access/token_in_utf16_string_is_not_hidden` | The record and the console showed a token in a string with a lone surrogate | Such a string is an array of numbers in JSON | `redact_tokens` decodes those arrays | `the_record_hides_a_token_in_a_string_with_a_lone_surrogate` |
| None | The console repeated a token in a malformed URL | The web framework's error bypassed the redaction | It becomes an ordinary error | `the_console_hides_a_token_in_a_malformed_url` |

The last three tests fail with the binary of 0.2.0, as do the three scripts.

**Cost:** a failed assertion in a test no longer shows the contents of rows and keys.

The panics for an impossible phase of a transaction printed the phase, which can hold an encoded result. They now print only its kind; no test can reach them.
