/** The application of the `large-state` and `vats` measurements. */
import { Persistent, PersistentMap, create, type Ref } from "vatline";

export class Shelf extends Persistent {
  documents = new PersistentMap<number, string>();

  writeDocuments(firstKey: number, documents: string[]) {
    documents.forEach((document, index) => this.documents.set(firstKey + index, document));
  }

  /** Returns the document that it has replaced. */
  async replaceDocument(key: number, document: string) {
    const previous = await this.documents.get(key);
    this.documents.set(key, document);
    return previous;
  }
}

export default class Library extends Persistent {
  createShelf(replicaCount: 3 | 5): Promise<Ref<Shelf>> {
    return create(Shelf, [], { newVat: true, replicaCount });
  }

  async createShelvesAndAbort(count: number) {
    await Promise.all(Array.from({ length: count }, () => this.createShelf(3)));
    throw new Error("aborted on purpose");
  }
}
