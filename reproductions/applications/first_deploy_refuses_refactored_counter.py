"""The first deploy after an upgrade must accept the unchanged source, although 0.2.0 had deployed a refactoring of a Counter's creation.

With --control the refactoring is omitted.
"""
from deploy_sequence import RELEASE_VARIABLE, build_source, run_sequence
from harness import IS_CONTROL

METHOD = "getValue() { return this.stock.get(); }"
INLINE_SOURCE = build_source(1, "stock = new Counter(1, { min: 0, max: 5 });" + METHOD)
FACTORY_SOURCE = "function getBounds(max: number) { return { min: 0, max }; }" + build_source(1, "stock = new Counter(1, getBounds(5));" + METHOD)

run_sequence(FACTORY_SOURCE if IS_CONTROL else INLINE_SOURCE, [FACTORY_SOURCE, "upgradeNode", FACTORY_SOURCE], 1,
             allows_refusal=False, release_variable=RELEASE_VARIABLE)
