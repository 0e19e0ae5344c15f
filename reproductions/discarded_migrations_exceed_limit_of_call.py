"""A small call meets objects whose migrations each scan 8 MiB. Its discarded execution loads all of that, and the call aborts without any upgrade."""
import asyncio

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, run_script

TEMPLATE = """
import { Persistent, PersistentMap, create, getRef, type Ref } from "vatline";
export class Album extends Persistent {
  photos = new PersistentMap<number, Uint8Array>();
  photoCount = 0;
  constructor(private library: Ref<Library>) { super(); }
  addPhotos() { for (let index = 0; index < 64; index++) this.photos.set(index, new Uint8Array(128 << 10)); }
  getPhotoCount() { return this.photoCount; }
  %s
}
export default class Library extends Persistent {
  isOpen = false;
  openLibrary() { this.isOpen = true; }
  checkOpen() { if (!this.isOpen) throw new Error("the library is closed"); }
  createAlbum() { return create(Album, [getRef<Library>(this)], { newVat: true }); }
  async countPhotos(albums: Ref<Album>[]) {
    let count = 0;
    for (const album of albums) count += await album.getPhotoCount();
    return count;
  }
}
"""
# `checkOpen` only keeps the backfill from reaching the albums before the pause.
MIGRATION = "static version = 2; protected async migrate() { await this.library.checkOpen(); this.photoCount = (await this.photos.scan()).length; }"
ALBUM_COUNT, MEMORY_LIMIT_BYTES = 45, 512 << 20


async def check_product():
    cluster = Cluster()
    await cluster.run_command("cluster", "init", "--hosts", ",".join(map(cluster.get_address, range(1, 4))))
    for node_id in range(1, 4):
        path = cluster.get_node_directory(node_id) / "node.toml"
        path.write_text(f"memory_limit_bytes = {MEMORY_LIMIT_BYTES}\n{path.read_text()}")
    await cluster.start_nodes(3)
    await cluster.deploy_source(TEMPLATE % "")
    albums = [await cluster.fetch_result(cluster.root, "createAlbum") for _ in range(ALBUM_COUNT)]
    for album in albums:
        await cluster.fetch_result(album, "addPhotos")
    (path := WORK_DIRECTORY / "migration.ts").write_text(TEMPLATE % MIGRATION)
    await cluster.run_command("deploy", path, "--check-limit", 0)
    await cluster.run_command("migration", "pause")
    await asyncio.sleep(1)
    await cluster.fetch_result(cluster.root, "openLibrary")
    if IS_CONTROL:
        for album in albums:
            await cluster.fetch_result(album, "getPhotoCount")
    replies = [await cluster.send_until_final(cluster.root, "countPhotos", albums, total_timeout=20) for _ in range(2)]
    print("classes:", (await cluster.read_json("migration", "status"))["classes"])
    return all(reply.result == 64 * ALBUM_COUNT for reply in replies), f"expected result={64 * ALBUM_COUNT} twice; got {replies[0]}, and {replies[1]}"


run_script(check_product)
