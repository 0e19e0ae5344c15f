"""A removed field that returns must not have its old value, unless a migration uses it.

Version 2 moves `total` into a nested property and does not delete it. A later deploy declares a string with that name.
With --control the nested property has another name.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

NAME = "sum" if IS_CONTROL else "total"
MEMBERS = f"summary: {{ {NAME}?: number }} = {{}};"

run_sequence(build_source(1, "total = 7;" + MEMBERS), [
    build_source(2, MEMBERS, f"this.summary.{NAME} = (this as any).total;"), "touchItem", build_source(2, MEMBERS),
    build_source(2, MEMBERS + "total = 'none'; getValue() { return this.total; }")], "none")
