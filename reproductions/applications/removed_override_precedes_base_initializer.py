"""A removed overriding initializer precedes an initializer of the base class.

With --control the object is called after each deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

def build_hierarchy(base_members, members):
    source = build_source(1, members).replace("Item extends Persistent", "Item extends Base")
    return f"export class Base extends Persistent {{ {base_members} }}\n{source}"


BASE = "bonus!: number; total: number = (this.bonus ?? 0) + 100; getValue() { return this.total; }"
STEPS = [build_hierarchy(BASE, "override bonus: number = 20;"), *["touchItem"] * IS_CONTROL,
         build_hierarchy(BASE, "").replace("version = 1", "version = 2")]

run_sequence(build_hierarchy("", ""), STEPS, 100)
