"""The members of a destroyed index still count as members in the dry run, which refuses the removal of the field or of `Indexed`.

The control leaves the index before it is destroyed.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, destroy, getRef, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";
export class CityIndex extends Index<User> { deleteIndex() { destroy(this); } }
export class User extends %s
export default class Site extends Persistent {
  async retireIndex(shouldLeave: boolean) {
    const [index, user] = [await create(CityIndex, [{ key: ["city"] }]), await create(User, []) as any];
    await user.join(index);
    if (shouldLeave) await user.leave(index);
    await index.deleteIndex();
  }
}
"""
OLD_CLASS = """Indexed {
  city = "Oslo";
  join(index: Ref<CityIndex>) { return this.joinIndex(index, getRef<User>(this)); }
  leave(index: Ref<CityIndex>) { return this.leaveIndex(index); }
}"""
NEW_CLASSES = ["Indexed { static version = 2; migrate() { delete (this as any).city; } }",
               'Persistent { city = "Oslo"; static version = 2; migrate() { delete (this as any).indexMemberships; } }']


async def check_product():
    refusals = []
    for new_class in NEW_CLASSES:
        async with start_cluster(TEMPLATE % OLD_CLASS, node_count=1) as cluster:
            await cluster.fetch_result(cluster.root, "retireIndex", IS_CONTROL)
            exit_code, _, errors = await cluster.deploy_source(TEMPLATE % new_class, requires_success=False)
            refusals += [" ".join(errors.split())] * (exit_code != 0)
    return not refusals, f"expected 2 accepted deploys; got refusals={refusals}"


run_script(check_product)
