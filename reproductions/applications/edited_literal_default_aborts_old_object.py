"""An edit of a literal default aborts an idle object of 0.1.0.

With --control the subclass has no constructor.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

def build_hierarchy(base_members, members):
    source = build_source(1, members).replace("Item extends Persistent", "Item extends Base")
    return f"export class Base extends Persistent {{ {base_members} }}\n{source}"


BASE = "constructor(public limit = 10) { super(); }"
MEMBERS = ("" if IS_CONTROL else "constructor(options: { limit?: number } = {}) { super(options.limit); }") + "getValue() { return this.limit; }"
SOURCE = build_hierarchy(BASE, MEMBERS)

run_sequence(build_hierarchy("", ""), [SOURCE, "upgradeNode", SOURCE, SOURCE.replace("= 10", "= 20")], 10,
             allows_refusal=False, release_variable="VATLINE_OLD_BINARY")
