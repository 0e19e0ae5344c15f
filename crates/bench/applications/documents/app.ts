/** The application of `vatline bench cold-reads`. */
import { Persistent, PersistentMap, create } from "vatline";

export class DocumentStore extends Persistent {
  static queries = ["getChecksum"];

  documents = new PersistentMap<number, Uint8Array>();

  /** The documents are pseudorandom, so that they do not compress. */
  addDocuments(firstKey: number, count: number, wordCount: number) {
    for (let key = firstKey; key < firstKey + count; key++) {
      const words = new Uint32Array(wordCount);
      let seed = key;
      for (let index = 0; index < wordCount; index++) words[index] = seed = Math.imul(seed, 1664525) + 1013904223;
      this.documents.set(key, new Uint8Array(words.buffer));
    }
  }

  /** Returns the sum of the first word, the last word and the number of words. */
  async getChecksum(key: number) {
    const document = await this.documents.get(key);
    if (document === undefined) throw new Error(`key=${key} has no document`);
    const words = new Uint32Array(document.slice().buffer);
    return (words.at(0) ?? 0) + (words.at(-1) ?? 0) + words.length;
  }

  readInTransaction(key: number) {
    return this.getChecksum(key);
  }
}

export default class Documents extends Persistent {
  createStore() {
    return create(DocumentStore, [], { newVat: true });
  }
}
