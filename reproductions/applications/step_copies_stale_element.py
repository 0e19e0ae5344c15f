"""After a rollback, a stale value must never reach the newer code, also if the step stores a copy of its element.

The step uses structuredClone, or --json or --spread. With --collection the field is a PersistentMap. With --control the step recomputes the sum.
"""
import sys

from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

COPY = "JSON.parse(JSON.stringify(stored))" if "--json" in sys.argv else "{ ...stored }" if "--spread" in sys.argv else "structuredClone(stored)"
MAP_CLASS = "PersistentMap" if "--collection" in sys.argv else "Map"
OLD_MEMBERS = "cents = 5; addCent() { this.cents++; }"
NEW_MEMBERS = f"""cents = 5; totals = new {MAP_CLASS}<number, {{ sum: number; unit: string }}>();
async getValue() {{ return (await this.totals.get(0))!.sum; }} protected async migrate(fromVersion: number) {{ %s }}"""
OLD_STEP = 'if (fromVersion < 2) this.totals.set(0, { sum: 10 * this.cents, unit: "" });'
NEW_STEP = f"""if (fromVersion < 3) {{ const stored = (await this.totals.get(0))!; const copy = {COPY}; copy.unit = "mill";
{"copy.sum = 10 * this.cents;" * IS_CONTROL} this.totals.set(0, copy); }}"""

run_sequence(build_source(1, OLD_MEMBERS), [
    build_source(2, NEW_MEMBERS % OLD_STEP), "touchItem", build_source(2, OLD_MEMBERS), "addCent",
    build_source(3, NEW_MEMBERS % (OLD_STEP + NEW_STEP))], 60, allows_refusal=not IS_CONTROL)
