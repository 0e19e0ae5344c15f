"""A deploy must not change a method that the step of an older version calls through a reference.

With --control the object is called before the last deploy.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

CATALOG = "export class Catalog extends Persistent { dollars = 7; getPrice() { return this.dollars%s; } }\n"
MEMBERS = "catalog?: Ref<Catalog>; async createCatalog() { this.catalog = await create(Catalog, []); }"
NEW_MEMBERS = MEMBERS + """price = 0; getValue() { return this.price; }
  protected async migrate(fromVersion: number) { if (fromVersion < 2) this.price = await this.catalog!.getPrice(); %s }"""

run_sequence(CATALOG % "" + build_source(1, MEMBERS), [
    "createCatalog", CATALOG % "" + build_source(2, NEW_MEMBERS % ""), *["touchItem"] * IS_CONTROL,
    CATALOG % " * 100" + build_source(3, NEW_MEMBERS % "if (fromVersion < 3) this.price *= 100;")], 700, allows_refusal=not IS_CONTROL)
