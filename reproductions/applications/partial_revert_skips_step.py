"""A rollback must skip no migration, also if it keeps an unrelated field of the same release.

Version 2 adds `bonus`, and credits each account once. Its commit is reverted with the current version, an account is created, and the commit
returns as the documents prescribe. With --control there is no unrelated field.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

UNRELATED_FIELD = "" if IS_CONTROL else "note = '';"
OLD_MEMBERS = "balance = 0;"
NEW_MEMBERS = "balance = 100; bonus = 100; getValue() { return this.balance; }"
STEP = "if (fromVersion < 2) this.balance += this.bonus;"

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, UNRELATED_FIELD + NEW_MEMBERS, STEP), "touchItem",
    build_source(2, UNRELATED_FIELD + OLD_MEMBERS), "createItem",
    build_source(3, UNRELATED_FIELD + NEW_MEMBERS, STEP + "if (fromVersion < 3) this.bonus = this.bonus;")], 100)
