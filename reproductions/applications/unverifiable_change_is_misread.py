"""A deploy must not misread the entries of a collection whose enum it renumbers. Its migration only adds an entry.

With --control no type changes.
"""
from deploy_sequence import build_source, run_sequence
from harness import IS_CONTROL

MEMBERS = """states = new PersistentMap<string, State>();
sellLicense() { this.states.set("license", State.Sold); }
async getValue() { return await this.states.get("license") === State.Sold; }"""
MEMBER_NAMES = "Free, Sold" if IS_CONTROL else "Free, Reserved, Sold"
SOURCE = build_source(2, MEMBERS, 'this.states.set("sample", State.Free);')
run_sequence("enum State { Free, Sold }\n" + build_source(1, MEMBERS), ["sellLicense", f"enum State {{ {MEMBER_NAMES} }}\n{SOURCE}"], True)
