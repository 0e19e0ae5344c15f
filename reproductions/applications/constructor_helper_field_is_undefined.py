"""A new field that only the constructor sets needs a migration, also if the constructor sets it through a method.

With --control the constructor assigns it directly. --assign and --pattern select other forms.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

STATEMENT = ("this.limit = 100;" if IS_CONTROL else "Object.assign(this, { limit: 100 });" if "--assign" in sys.argv
             else "({ limit: this.limit } = { limit: 100 });" if "--pattern" in sys.argv else "this.resetLimit();")
NEW_MEMBERS = f"""spent = 500; limit!: number; constructor() {{ super(); {STATEMENT} }} private resetLimit() {{ this.limit = 100; }}
  getValue() {{ return this.spent > this.limit ? "blocked" : "allowed"; }}"""

run_sequence(build_source(1, "spent = 500;"), [build_source(1, NEW_MEMBERS)], "blocked")
