/** Furlong Rights: a marketplace for licensed music samples. `vatline bench furlong` deploys and drives it. */
import { Persistent, PersistentMap, create, type Ref } from "vatline";

import { Label } from "./label.ts";

export default class Marketplace extends Persistent {
  static queries = ["sumBalances", "readDocument"];

  /** Documents that clients share, such as the list of labels. */
  documents = new PersistentMap<string, Uint8Array>();

  createLabel() {
    return create(Label, [], { newVat: true });
  }

  /** As a query, it reads every account from one snapshot. Purchases never change the sum. */
  async sumBalances(labels: Ref<Label>[]) {
    const sums = await Promise.all(labels.map((label) => label.sumBalances()));
    return sums.reduce((total, sum) => total + sum, 0);
  }

  writeDocument(name: string, contents: Uint8Array) {
    this.documents.set(name, contents);
  }

  readDocument(name: string) {
    return this.documents.get(name);
  }

  deleteDocument(name: string) {
    this.documents.delete(name);
  }
}
