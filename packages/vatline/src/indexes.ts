// The module "vatline/indexes". The compiler adds this source to each application that imports it.
//
// The declaration of an index is stored and immutable, so no deploy can make it disagree with the entries. Each member remembers
// the entries that it has written, so a call that changes no indexed field does not involve the index's vat.

import { Persistent, PersistentMap, facet, getRef, getRefStatus, isSameObject, revoke, tryCall, type Ref } from "vatline";

type KeyElement = string | number;
type Fields = Record<string, unknown>;

export interface IndexDeclaration<Name extends string = string> {
  /** The fields by which the index is sorted. An array gives an entry for each element, and `undefined` or `null` gives none. */
  key: Name[];
  /** Further fields that readers get. */
  include?: Name[];
}

export interface PageOptions {
  /** The first elements of every key. */
  prefix?: KeyElement[];
  /** The lowest key, inclusive. It can have fewer elements than a key, as can `end`. */
  start?: KeyElement[];
  /** The highest key, exclusive. */
  end?: KeyElement[];
  /** From the previous page with the same options. */
  cursor?: string | null;
  /** From 1 to 1,000. The default is 50. */
  limit?: number;
  reverse?: boolean;
}

export interface IndexPage<Target> {
  items: { key: KeyElement[]; fields: Partial<Target>; ref: Ref<Target> }[];
  /** `undefined` on the last page. */
  cursor: string | undefined;
}

interface Membership {
  index: Ref<Index>;
  declaration: IndexDeclaration;
  exposedRef: Ref;
  /** The last element of each of its keys. */
  id: string;
  /** As JSON. */
  keys: string[];
  fields: Fields;
}

type Entries = Pick<Membership, "keys" | "fields">;

const MAX_PAGE_SIZE = 1000;
const MAX_KEY_COUNT = 256;

/** A sorted index of objects of any vats. They enter it with `joinIndex`. */
export class Index<Target = Persistent> extends Persistent {
  static override queries: readonly string[] = ["listPage", "getEntryCount"];

  private declaration: IndexDeclaration;
  private entries = new PersistentMap<KeyElement[], { fields: Fields; ref: Ref }>();

  constructor(declaration: IndexDeclaration<keyof Target & string>) {
    super();
    const { key, include = [], ...others } = declaration;
    const isNameList = (names: unknown) => Array.isArray(names) && names.every((name) => typeof name === "string");
    if (!isNameList(key) || key.length === 0 || !isNameList(include) || Object.keys(others).length > 0) {
      throw new TypeError("the declaration of an index must be { key, include? } with arrays of field names, and key must not be empty");
    }
    this.declaration = { key, include };
  }

  async listPage(options: PageOptions = {}): Promise<IndexPage<Target>> {
    const { cursor, limit = 50, ...range } = options;
    if (!Number.isInteger(limit) || limit < 1 || limit > MAX_PAGE_SIZE) throw new RangeError(`limit=${limit} must be an integer from 1 to ${MAX_PAGE_SIZE}`);
    // A cursor can come from an untrusted client, so it only narrows the range.
    if (cursor && range.reverse) {
      const end = parseCursor(cursor);
      if (range.end === undefined || isKeyBefore(end, range.end)) range.end = end;
    } else if (cursor) {
      const start = [...parseCursor(cursor), -Infinity];
      if (range.start === undefined || isKeyBefore(range.start, start)) range.start = start;
    }
    const entries = await this.entries.scan({ ...range, limit: limit + 1 });
    const items = entries.slice(0, limit).map(([key, { fields, ref }]) => ({ key: key.slice(0, -1), fields, ref }));
    return { items, cursor: entries.length > limit ? JSON.stringify(entries[limit - 1]![0]) : undefined } as IndexPage<Target>;
  }

  getEntryCount(): Promise<number> {
    return this.entries.getSize();
  }

  /** Returns a facet that can only read. */
  createReaderFacet(): Promise<Ref<Index<Target>>> {
    return facet(getRef<Index<Target>>(this), ["listPage", "getEntryCount"]);
  }

  revokeReaderFacet(readerFacet: Ref): Promise<void> {
    return revoke(readerFacet);
  }

  /** For members. */
  getDeclaration(): IndexDeclaration {
    return this.declaration;
  }

  /** For members. The keys are JSON. */
  replaceEntries(deletedKeys: string[], writtenKeys: string[], fields: Fields, ref: Ref): void {
    for (const key of deletedKeys) this.entries.delete(JSON.parse(key));
    for (const key of writtenKeys) this.entries.set(JSON.parse(key), { fields, ref });
  }
}

/**
 * The base class of objects that can be in indexes. Their entries change at the end of each call that changes an indexed field.
 *
 * Its helpers are functions, because a method of a subclass would replace a private method of the same name.
 */
export abstract class Indexed extends Persistent {
  /** The engine hides it from all code outside this module, since it has the indexes' own references. */
  private indexMemberships: Membership[] = [];

  /** Adds this object to `index`, whose readers get only `exposedRef`. Joining again replaces both references. */
  protected async joinIndex<Target>(index: Ref<Index<Target>>, exposedRef: Ref<NoInfer<Target>>): Promise<void> {
    const declaration = await index.getDeclaration();
    const previous = this.indexMemberships.find((membership) => isSameObject(membership.index, index));
    if (!previous) requireFields(this, declaration, (name) => isField(this, name));
    const id = previous?.id ?? btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(12))));
    // This can throw, so it precedes every change.
    const { keys, fields } = computeEntries(this, declaration, id);
    const deletedKeys = previous?.keys.filter((key) => !keys.includes(key)) ?? [];
    const membership = { index, declaration, exposedRef, id, keys, fields } as unknown as Membership;
    // A `writeEntries` that is in progress can hold `previous`.
    if (previous) Object.assign(previous, membership);
    else this.indexMemberships.push(membership);
    if (deletedKeys.length + keys.length > 0) await index.replaceEntries(deletedKeys, keys, fields, exposedRef as Ref);
  }

  protected async leaveIndex(index: Ref): Promise<void> {
    const membership = removeMembership(this.indexMemberships, index);
    if (membership) await writeEntries(membership, { keys: [], fields: {} }, index as Ref<Index>);
  }

  /**
   * The engine calls this after each call or upgrade that may have changed a field. `removedNames` are the fields that a dry run has
   * removed, and is otherwise empty. An engine of release 0.4.0 omits it.
   */
  protected async _updateIndexes(isDestroyed: boolean, removedNames?: string[]): Promise<void> {
    for (const membership of [...this.indexMemberships]) {
      const { declaration, id, index } = membership;
      const hasField = (name: string) => (removedNames ? !removedNames.includes(name) : name in this);
      if (!isDestroyed && findMissingField(declaration, hasField) !== undefined) {
        if ((await getRefStatus(index)) !== "destroyed") requireFields(this, declaration, hasField);
        removeMembership(this.indexMemberships, index);
        continue;
      }
      const entries = isDestroyed ? { keys: [], fields: {} } : computeEntries(this, declaration, id);
      const hasIndex = await writeEntries(membership, entries, index);
      if (!hasIndex && !isDestroyed) removeMembership(this.indexMemberships, index);
    }
  }
}

function removeMembership(memberships: Membership[], index: Ref): Membership | undefined {
  const position = memberships.findIndex((membership) => isSameObject(membership.index, index));
  return position < 0 ? undefined : memberships.splice(position, 1)[0];
}

function parseCursor(cursor: string): KeyElement[] {
  try {
    return [...JSON.parse(cursor)];
  } catch {
    throw new TypeError("cursor must be that of an earlier page");
  }
}

/** The order of the keys of a `PersistentMap`: numbers precede strings, and a prefix precedes its extensions. */
function isKeyBefore(first: KeyElement[], second: KeyElement[]): boolean {
  // A bound that is no array precedes every array.
  if (!Array.isArray(first) || !Array.isArray(second)) return Array.isArray(second);
  const index = second.findIndex((element, position) => element !== first[position]);
  if (index < 0 || index >= first.length) return index >= 0;
  const [left, right] = [first[index]!, second[index]!];
  return typeof left === typeof right ? left < right : typeof left === "number";
}

/** An accessor is no field: a deploy can change its values without an upgrade. Within this module, `in` also finds a deleted field. */
function isField(object: object, name: string): boolean {
  return name in Object.getPrototypeOf(object) ? Object.hasOwn(object, name) : name in object;
}

function findMissingField({ key, include = [] }: IndexDeclaration, hasField: (name: string) => boolean): string | undefined {
  return [...key, ...include].find((name) => !hasField(name));
}

function requireFields(object: object, declaration: IndexDeclaration, hasField: (name: string) => boolean): void {
  const name = findMissingField(declaration, hasField);
  if (name === undefined) return;
  throw new TypeError(
    `${object.constructor.name} has no field ${name}, which one of its indexes declares; an accessor cannot be indexed, and a member must ` +
      "call leaveIndex before a deploy removes the field",
  );
}

/** A field that has been removed without a dry run of this object is `undefined`, even if a method now has its name. */
function readField(object: object, name: string): unknown {
  const value = (object as Fields)[name];
  return typeof value === "function" && !isField(object, name) ? undefined : value;
}

function computeEntries(object: object, { key, include = [] }: IndexDeclaration, id: string): Entries {
  const fields = Object.fromEntries(include.map((name) => [name, readIncludedField(object, name)]));
  return { keys: listKeys(object, key, id), fields };
}

function readIncludedField(object: object, name: string): unknown {
  const value = readField(object, name);
  if (value === Object(value)) throw new TypeError(`${object.constructor.name}.${name} is included in an index, so it must be a primitive value`);
  return value;
}

function listKeys(object: object, names: string[], id: string): string[] {
  let keys: unknown[][] = [[]];
  for (const name of names) {
    const elements = [...new Set([readField(object, name) ?? []].flat())];
    if (!elements.every((element) => typeof element === "string" || Number.isFinite(element))) {
      throw new TypeError(`${object.constructor.name}.${name} is a key of an index, so it must be a string, a finite number or an array of them`);
    }
    if (keys.length * elements.length > MAX_KEY_COUNT) {
      throw new RangeError(`${object.constructor.name}.${name} exceeds max_key_count=${MAX_KEY_COUNT} for one object in an index`);
    }
    keys = keys.flatMap((key) => elements.map((element) => [...key, element]));
  }
  return keys.map((key) => JSON.stringify([...key, id]));
}

/**
 * Replaces the entries `stored`. Uses `fallbackIndex` if the stored reference has been revoked. Returns false if it has found the
 * index destroyed.
 */
async function writeEntries(membership: Membership, { keys, fields }: Entries, fallbackIndex: Ref<Index>, stored: Entries = membership): Promise<boolean> {
  const hasSameFields = Object.keys(fields).every((name) => Object.is(fields[name], stored.fields[name]));
  const deletedKeys = stored.keys.filter((key) => !keys.includes(key));
  const writtenKeys = hasSameFields ? keys.filter((key) => !stored.keys.includes(key)) : keys;
  if (deletedKeys.length + writtenKeys.length === 0) return true;
  Object.assign(membership, { keys, fields });
  const { index, exposedRef } = membership;
  if (!(await tryCall(index).replaceEntries(deletedKeys, writtenKeys, fields, exposedRef)).ok) {
    if ((await getRefStatus(index)) === "destroyed") return false;
    // With the same reference, this aborts the transaction with the original error.
    await fallbackIndex.replaceEntries(deletedKeys, writtenKeys, fields, exposedRef);
  }
  // The index migrates before the call runs. If its migration has updated this member, the call has then written outdated entries.
  return membership.keys === keys || (await writeEntries(membership, membership, fallbackIndex, { keys, fields }));
}
