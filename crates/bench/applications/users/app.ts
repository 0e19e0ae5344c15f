/** The application of `vatline bench idle-vats`. */
import { Persistent, create } from "vatline";

export class User extends Persistent {
  static queries = ["getVisitCount"];

  visitCount = 0;
  profile: Uint8Array;

  /** The profile is pseudorandom, so that it does not compress. */
  constructor(profileBytes: number, seed: number) {
    super();
    const words = new Uint32Array(Math.ceil(profileBytes / 4));
    for (let index = 0; index < words.length; index++) words[index] = seed = Math.imul(seed, 1664525) + 1013904223;
    this.profile = new Uint8Array(words.buffer);
  }

  recordVisit() {
    return ++this.visitCount;
  }

  getVisitCount() {
    return this.visitCount;
  }
}

export default class Users extends Persistent {
  createUsers(firstIndex: number, count: number, profileBytes: number) {
    const indexes = Array.from({ length: count }, (_, offset) => firstIndex + offset);
    return Promise.all(indexes.map((index) => create(User, [profileBytes, index], { newVat: true })));
  }
}
