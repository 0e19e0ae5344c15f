// Rights in many vats, with one index by genre and price. measure.ts drives it.

import { Persistent, create, facet, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";

export type Listing = { title: string; genre: string; price: number };

export class Right extends Indexed {
  constructor(
    public title: string,
    public genre: string,
    public price: number,
  ) {
    super();
  }

  async publish(index: Ref<Index<Right>>): Promise<void> {
    await this.joinIndex(index, await facet<Right>(this, ["getTitle"]));
  }

  getTitle(): string {
    return this.title;
  }
}

export class Label extends Persistent {
  async addRights(index: Ref<Index<Right>>, listings: Listing[]): Promise<void> {
    for (const { title, genre, price } of listings) await (await create(Right, [title, genre, price])).publish(index);
  }
}

export default class Market extends Persistent {
  createIndex(): Promise<Ref<Index<Right>>> {
    return create(Index<Right>, [{ key: ["genre", "price"], include: ["title"] }], { newVat: true });
  }

  createLabel(): Promise<Ref<Label>> {
    return create(Label, [], { newVat: true });
  }
}
