#!/usr/bin/env python3
"""A migration removes a property from the entries of a map. A client of the earlier version still sends it, and the method stores its argument.

The call must commit, as under 0.4.0, unless CHANGELOG.md lists the change. The control sends another undeclared property.
"""
import re
from pathlib import Path

import harness
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
type Contact = { name: string; %s };
export default class Root extends Persistent {
  static queries = [];
  contacts = new PersistentMap<string, Contact>();
  saveContact(id: string, contact: Contact) { this.contacts.set(id, contact); }
  %s
}
"""
MIGRATION = """static version = 2;
  protected async migrate(fromVersion: number) {
    if (fromVersion < 2) for (const [id, { name }] of await this.contacts.scan({})) this.contacts.set(id, { name });
  }"""
CHANGELOG_PATH = Path(harness.__file__).resolve().parent.parent / "CHANGELOG.md"


async def check_product():
    async with start_cluster(SOURCE % ("fax?: string", ""), 1) as cluster:
        await cluster.fetch_result(cluster.root, "saveContact", "a", {"name": "Ada", "fax": "1"})
        await cluster.deploy_source(SOURCE % ("", MIGRATION))
        reply = await cluster.send_until_final(cluster.root, "saveContact", "b", {"name": "Bob", "pager" if IS_CONTROL else "fax": "2"})
    is_listed = bool(re.search(r"(write|`set`)[^|\n]*(removed|lost) property", CHANGELOG_PATH.read_text().partition("## 0.4.0\n")[0]))
    return reply.status == 200 or is_listed, f"expected a commit as under 0.4.0, or an entry in CHANGELOG.md; got {reply}, is_listed={is_listed}"


run_script(check_product)
