/** The application of the measurements that do not use Furlong. */
import { Persistent, PersistentMap, create, type Ref } from "vatline";

export class Shelf extends Persistent {
  static queries = ["readPrefixes"];
  documents = new PersistentMap<number, string>();

  writeDocuments(firstKey: number, documents: string[]) {
    documents.forEach((document, index) => this.documents.set(firstKey + index, document));
  }

  fillDocuments(firstKey: number, count: number, length: number) {
    const document = "x".repeat(length);
    for (let key = firstKey; key < firstKey + count; key++) this.documents.set(key, document);
  }

  async readPrefixes(firstKey: number, count: number, length: number) {
    const documents = await Promise.all(Array.from({ length: count }, (_, index) => this.documents.get(firstKey + index)));
    return documents.map((document) => document?.slice(0, length));
  }

  /** Returns the prefixes of the documents that it has replaced. */
  async replaceDocuments(firstKey: number, documents: string[], prefixLength: number) {
    const prefixes = await this.readPrefixes(firstKey, documents.length, prefixLength);
    this.writeDocuments(firstKey, documents);
    return prefixes;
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
