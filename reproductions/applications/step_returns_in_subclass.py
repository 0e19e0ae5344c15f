"""A step that one deploy removes from a base class must not run again when it returns in the subclass with other text.

With --remedy the subclass has the version that the refusal names. With --control the step keeps its text.
"""
import sys

from deploy_sequence import ROOT_SOURCE, run_sequence
from harness import IS_CONTROL


def build_hierarchy(base_members, item_members=""):
    return f"""export class Base extends Persistent {{ price = 5; {base_members} }}
export class Item extends Base {{ {item_members} touchItem() {{}} getValue() {{ return this.price; }} }}
{ROOT_SOURCE}"""


HAS_REMEDY = "--remedy" in sys.argv
STEP = "this.price *= 100;" if IS_CONTROL else "this.price = 100 * this.price;"
MIGRATION = "protected migrate(fromVersion: number) { if (fromVersion < 2) %s }"
run_sequence(build_hierarchy(""), [
    build_hierarchy("static version = 2;" + MIGRATION % "this.price *= 100;"), "touchItem", build_hierarchy("static version = 2;"),
    build_hierarchy("static version = 2;", f"static version = {2 + HAS_REMEDY};" + MIGRATION % STEP)],
    500, allows_refusal=not HAS_REMEDY)
