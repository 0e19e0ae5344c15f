"""After a migration renames `name` in the entries of a map, a write aborts if any nested object has an undeclared `name`.

The type of that object has never had such a property. The control renames another property.
"""
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, PersistentMap } from "vatline";
type Post = { PROPERTY: string; author: { id: string } };
export default class Blog extends Persistent {
  posts = new PersistentMap<string, Post>();
  user = { id: "u1", name: "Ada" };
  MIGRATION
  addPost(id: string) { this.posts.set(id, { PROPERTY: "Hello", author: this.user }); }
}
"""
OLD_PROPERTY = "label" if IS_CONTROL else "name"
MIGRATION = """static version = 2;
  async migrate() {
    for (const [id, post] of await this.posts.scan()) this.posts.set(id, { title: (post as any).%s, author: { id: post.author.id } });
  }""" % OLD_PROPERTY


async def check_product():
    async with start_cluster(TEMPLATE.replace("PROPERTY", OLD_PROPERTY).replace("MIGRATION", ""), node_count=1) as cluster:
        await cluster.fetch_result(cluster.root, "addPost", "a")
        await cluster.deploy_source(TEMPLATE.replace("PROPERTY", "title").replace("MIGRATION", MIGRATION))
        reply = await cluster.send_until_final(cluster.root, "addPost", "b")
    return reply.status == 200, f"expected a committed write of a well-typed entry; got status={reply.status} {reply.message}"


run_script(check_product)
