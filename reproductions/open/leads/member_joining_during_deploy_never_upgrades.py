"""Objects join an index while a deploy removes the indexed field. --control sends no join after the start of that deploy."""
import asyncio

from deploy_support import try_deploy
from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, facet, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";
export class Film extends Indexed {
  title = "Amen";
  %s
  async publish(index: Ref<Index<Film>>): Promise<void> { await this.joinIndex(index, await facet<Film>(this, ["getTitle"])); }
  async withdraw(index: Ref<Index<Film>>): Promise<void> { await this.leaveIndex(index); }
  getTitle() { return this.title; }
}
export default class Root extends Persistent {
  createIndex() { return create(Index<Film>, [{ key: ["genre"] }]); }
  async createFilms(count: number) {
    const films = [];
    for (let index = 0; index < count; index++) films.push(await create(Film, []));
    return films;
  }
  async publishNewFilm(index: Ref<Index<Film>>) {
    const film = await create(Film, [], { newVat: true });
    await film.publish(index);
    return film;
  }
}
"""
REMOVAL = "static version = 2;\n  protected migrate() { delete (this as any).genre; }"


async def check_product():
    async with start_cluster(TEMPLATE % 'genre = "jazz";') as cluster:
        index = await cluster.fetch_result(cluster.root, "createIndex")
        await cluster.fetch_result(cluster.root, "createFilms", 10000)
        deploy = asyncio.create_task(try_deploy(cluster, TEMPLATE % REMOVAL))
        while (await cluster.read_json("migration", "status"))["state"] != "checking":
            assert not deploy.done(), "the dry run ended too early"
        await asyncio.sleep(0.2)
        film = (await cluster.fetch_result(cluster.root, "createFilms", 1))[0] if IS_CONTROL else await cluster.fetch_result(cluster.root, "publishNewFilm", index)
        exit_code = await deploy
        reply = await cluster.send_until_final(film, "withdraw", index)
    return reply.status == 200, f"expected a refused deploy, or a member that can leave its index; got exit_code={exit_code}, {reply}"


run_script(check_product)
