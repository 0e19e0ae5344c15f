"""An overridden initializer aborts the upgrade of an object of 0.2.0.

With --control the list is not emptied.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

def build_hierarchy(base_members, members):
    source = build_source(1, members).replace("Item extends Persistent", "Item extends Base")
    return f"export class Base extends Persistent {{ {base_members} }}\n{source}"


MEMBERS = 'owners: string[] = ["Ann"]; clearOwners() { this.owners = []; }'
SOURCE = build_hierarchy(MEMBERS + "label: string = this.owners[0].toLowerCase();", 'override label = "shared"; getValue() { return this.label; }')

run_sequence(build_hierarchy(MEMBERS, ""), ["touchItem" if IS_CONTROL else "clearOwners", SOURCE, "upgradeNode"], "shared",
             allows_refusal=False, release_variable="VATLINE_PREVIOUS_BINARY")
