"""A deploy deletes the finished step and adds another. Both fill a local array, with different values, and assign it to the same field.

--control gives the second array another name.
"""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  static version = %d;
  tags: string[] = [" Red "];
  getTags() { return [...this.tags]; }
  %s
}
"""
STEP = """protected migrate(fromVersion: number) {
    if (fromVersion < %d) {
      const NAME: string[] = [];
      for (const tag of this.tags) NAME.push(tag.%s());
      this.tags = NAME;
    }
  }"""


def build_source(version, conversion, variable_name):
    return SOURCE % (version, (STEP % (version, conversion)).replace("NAME", variable_name))


async def check_product():
    async with start_cluster(SOURCE % (1, ""), 1) as cluster:
        await cluster.deploy_source(build_source(2, "trim", "tags"))
        assert await cluster.fetch_result(cluster.root, "getTags") == ["Red"]
        exit_code, _, errors = await cluster.deploy_source(build_source(3, "toLowerCase", "result" if IS_CONTROL else "tags"), requires_success=False)
        tags = await cluster.fetch_result(cluster.root, "getTags")
    return tags == ["red"], f"expected tags=['red']; got tags={tags} exit_code={exit_code} {errors.strip()[:200]!r}"


run_script(check_product)
