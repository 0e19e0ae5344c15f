// The application API of Vatline. The engine implements it.

declare const objectType: unique symbol;

/**
 * The migrations of a class whose objects have the type `Instance`. Each key is an integer literal of at least 2. Its method runs once on
 * each stored object with a lower version, at the first access or in the backfill, and must `delete` each removed field.
 */
export type Migrations<Instance> = { readonly [version: number]: () => void | Promise<void> } & ThisType<Instance>;

/** The base class of objects. Every field persists, including `#private` fields and nested changes. */
export abstract class Persistent {
  /** The highest key of `migrations`. Declare it only to keep that number after deleting all of them. The default is 1. */
  static version: number;

  /** Declare it as `static migrations: Migrations<Account> = { 2() { ... } }`. Those of the base classes run first. */
  static migrations?: Migrations<unknown>;

  /**
   * The public methods that clients may run as queries, as an array of string literals. It adds to the lists of the base
   * classes. A query or a watch of an unlisted method is refused.
   */
  static queries?: readonly string[];

  /**
   * The methods that this class makes callable through a reference, as an array of string literals. A class in JavaScript
   * needs it, because that has no `private`. Inherited public methods stay callable, and so do their overrides.
   */
  static publicMethods?: readonly string[];

  /** Exists only in the type. It keeps an object from being passed where a reference is expected. */
  readonly [objectType]: "object";
}

/** The type of an object's field on a reference. Only methods are available through a reference. */
export interface NotAMethod {
  readonly "add a method that returns this field": never;
}

/** `Name`, unless a member of that name is never callable through a reference. */
export type CallableName<Name> = Name extends `_${string}` | "migrate" | "then" | "toJSON" ? never : Name;

/** A method as it is called through a reference: with the same arguments, and asynchronously. */
export type RemoteMethod<Method> = Method extends (...args: infer Args) => infer Result
  ? (...args: Args) => Promise<Awaited<Result>>
  : NotAMethod;

// The keys depend on names only. A filter on the members' types would be circular in a class that holds a reference to
// its own kind, and would hide every method of `Ref<this>`.
/** The right to call the public methods of an object, in any vat. A call joins the current transaction. */
export type Ref<out Target = Persistent> = {
  readonly [Name in keyof Target as CallableName<Name>]-?: Name extends typeof objectType
    ? Target
    : RemoteMethod<Target[Name]>;
};

type WatchedMethod<Method> = Method extends (...args: infer Args) => infer Result
  ? (...args: Args) => AsyncIterableIterator<Awaited<Result>>
  : NotAMethod;

/** The methods of an object as live queries. */
export type WatchedRef<Target> = { readonly [Name in keyof Target as CallableName<Name>]-?: WatchedMethod<Target[Name]> };

type SentMethod<Method> = Method extends (...args: infer Args) => void ? (...args: Args) => void : NotAMethod;

/** The methods of an object as one-way messages. */
export type Sender<Target> = { readonly [Name in keyof Target as CallableName<Name>]-?: SentMethod<Target[Name]> };

/** Where `create` puts an object. The default is the creator's vat. */
export type Placement = { near: Ref } | { newVat: true; replicaCount?: 3 | 5 };

/** Creates an object, which is callable at once. `args` are the arguments of its constructor. */
export function create<Args extends unknown[], Target extends Persistent>(
  objectClass: new (...args: Args) => Target,
  args: NoInfer<Args>,
  placement?: Placement,
): Promise<Ref<Target>>;

/** Returns the reference to `this`, which allows every public method. */
export function getRef<Target extends Persistent>(object: Target): Ref<Target>;

/** Returns whether both denote the same object. Facets count as their object. */
export function isSameObject(first: Ref | Persistent, second: Ref | Persistent): boolean;

/** Deletes `this` with its collections. Later calls on it fail with `object_destroyed`. */
export function destroy(object: Persistent): void;

/** Returns a new, revocable reference that allows only `methodNames`. Other calls fail with `method_not_allowed`. */
export function facet<Target extends Persistent>(
  target: Target,
  methodNames: readonly NoInfer<keyof Target & string>[],
): Promise<Ref<Target>>;
export function facet<Target>(
  target: Ref<Target>,
  methodNames: readonly NoInfer<keyof Target & string>[],
): Promise<Ref<Target>>;

/** Disables a facet that this object created, and all facets derived from it, when the transaction commits. */
export function revoke(facetRef: Ref): Promise<void>;

/**
 * Sends a one-way message when the transaction commits. It arrives exactly once, in send order, and runs as a
 * transaction of its own. With `delayMs`, it is a durable timer.
 */
export function send<Target>(target: Ref<Target>, options?: { delayMs?: number }): Sender<Target>;

type TimerMethod<Method> = Method extends (...args: infer Args) => void ? (...args: Args) => string : NotAMethod;

/** The methods of an object as cancellable timers. Each returns the id of its timer. */
export type TimerSender<Target> = { readonly [Name in keyof Target as CallableName<Name>]-?: TimerMethod<Target[Name]> };

/** Like `send` with `delayMs`, and the timer can be cancelled. */
export function sendLater<Target>(target: Ref<Target>, delayMs: number): TimerSender<Target>;

/**
 * Cancels a timer that this object has set, as part of the transaction. After true, its handler never runs. False means that the
 * object has no such pending timer: if it has fired, its handler has run or will run.
 */
export function cancelTimer(id: string): Promise<boolean>;

export interface JobProgress {
  /** `failed` lasts while a step of the job itself is a dead letter. */
  status: "running" | "failed" | "cancelling" | "cancelled" | "finished";
  succeededCount: number;
  /** The calls that have left a dead letter, and that no retry has completed. */
  failedCount: number;
  /** The number of vats that a running job has not reached, because some of them are unavailable. */
  awaitedVatCount?: number;
  /** The cause of the status `failed`. */
  error?: string;
}

export interface Job extends Persistent {
  /** Clients may query and watch it. */
  getProgress(): JobProgress;
  /** Stops the job after the batches that have started. */
  cancelJob(): void;
}

/**
 * Starts a job when the transaction commits. It calls `method` exactly once on each object of `objectClass` or a subclass that exists
 * from then to its end, each in a transaction of its own. Only the root object may start one. `maxPerSecond` defaults to 10,000.
 */
export function startJob<Target extends Persistent, Name extends keyof Target & string>(
  root: Persistent,
  objectClass: abstract new (...args: never) => Target,
  method: Name,
  args: Target[Name] extends (...args: infer Args) => unknown ? Args : never,
  options?: { maxPerSecond?: number },
): Promise<Ref<Job>>;

/** The reason why a tried call failed. */
export interface CallFailure {
  code: ErrorCode;
  message: string;
  /** The name of the error that the application threw. */
  name?: string;
  /** The `data` property of that error. */
  data?: unknown;
}

export type CallOutcome<Result> = { ok: true; value: Result } | { ok: false; error: CallFailure };

type TriedMethod<Method> = Method extends (...args: infer Args) => infer Result
  ? (...args: Args) => Promise<CallOutcome<Awaited<Result>>>
  : NotAMethod;

/** The methods of an object as calls that return their failure. */
export type TriedRef<Target> = { readonly [Name in keyof Target as CallableName<Name>]-?: TriedMethod<Target[Name]> };

/**
 * Makes a call within the current transaction. If the call fails, all its effects are undone, including those of the
 * calls that it made, and the transaction continues.
 */
export function tryCall<Target>(target: Ref<Target>): TriedRef<Target>;

/**
 * Gives the object a new own reference, as part of the transaction. Every copy of the old one stops working, as a token
 * and in other objects, and so do the facets that other objects derived from it. The facets that the object created
 * itself keep working, unless `revokeFacets` is true.
 */
export function replaceRef<Target extends Persistent>(object: Target, options?: { revokeFacets?: boolean }): Ref<Target>;

/** Returns whether calls through `target` can run. A facet of a destroyed object is `"destroyed"`. */
export function getRefStatus(target: Ref): Promise<"active" | "revoked" | "destroyed">;

/** A safe integer whose additions do not conflict with each other. It must be a field of an object. */
export class Counter {
  /** The bounds are inclusive. Violating one aborts the transaction with `counter_out_of_bounds`. */
  constructor(initialValue?: number, bounds?: { min?: number; max?: number });
  add(delta: number): void;
  /** Reads the value, which conflicts with concurrent additions. */
  get(): Promise<number>;
  set(value: number): Promise<void>;
}

/** A key, or the first elements of a tuple key. */
export type KeyPrefix<Key> = Readonly<Partial<Key>>;

export interface ScanOptions<Key> {
  /** The first characters of every string key, or the first elements of every tuple key. */
  prefix?: Key | KeyPrefix<Key>;
  /** The lowest key, inclusive. */
  start?: Key | KeyPrefix<Key>;
  /** The highest key, exclusive. */
  end?: Key | KeyPrefix<Key>;
  limit?: number;
  reverse?: boolean;
}

/** An ordered map of any size, loaded by key. It must be a field of an object. */
export class PersistentMap<Key extends string | number | readonly (string | number)[], Value> {
  get(key: Key): Promise<Value | undefined>;
  has(key: Key): Promise<boolean>;
  set(key: Key, value: Value): void;
  delete(key: Key): void;
  getSize(): Promise<number>;
  scan(options?: ScanOptions<Key>): Promise<[Key, Value][]>;
}

/** An append-only list of any size. It must be a field of an object. */
export class PersistentList<Value> {
  /** Writes the length, so appends to one list conflict with each other. */
  append(value: Value): Promise<void>;
  getLength(): Promise<number>;
  /** Returns the elements from `start`, inclusive, to `end`, exclusive. */
  slice(start?: number, end?: number): Promise<Value[]>;
}

/** The `code` of an error. */
export type ErrorCode =
  | "application_error"
  | "counter_out_of_bounds"
  | "invalid_argument"
  | "invalid_value"
  | "method_not_allowed"
  | "permission_denied"
  | "reference_revoked"
  | "object_destroyed"
  | "unawaited_call"
  | "limit_exceeded"
  | "read_only"
  | "cancelled"
  | "timeline_unavailable"
  | "invalid_request"
  | "id_reused"
  | "invalid_reference"
  | "overloaded"
  | "timeout"
  | "error_expired"
  | "record_expired";

declare global {
  /** Merges with the declarations of Node.js and browsers. `vatline dev` and `vatline logs` show the output. */
  interface Console {
    debug(...values: unknown[]): void;
    log(...values: unknown[]): void;
    info(...values: unknown[]): void;
    warn(...values: unknown[]): void;
    error(...values: unknown[]): void;
  }
  // oxlint-disable-next-line no-var
  var console: Console;
}

// Without this, a declaration file exports its private declarations too.
export {};
