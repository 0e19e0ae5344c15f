"""A correct migration must give an idle object the same value as one that was called under every deploy.

The second deploy adds a field with an initializer, and the third converts it. With --rename the third renames it instead.
With --control the object is called between those deploys.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

if "--rename" in sys.argv:
    LAST_SOURCE = build_source(2, "name = ''; balance = 250; getValue() { return String(this.balance *= 10); }",
                               "const old = this as any; if (fromVersion < 2) { this.balance = old.credit; delete old.credit; }")
else:
    LAST_SOURCE = build_source(2, "name = ''; credit = 2500; getValue() { return String(this.credit); }",
                               "if (fromVersion < 2) this.credit *= 10;")

run_sequence(build_source(1, "name = '';"), [build_source(1, "name = ''; credit = 250;"), *["touchItem"] * IS_CONTROL, LAST_SOURCE], "2500")
