// Stubs: objects on which every property is a method of a remote object.

import type { Ref } from "../types/index.js";
import { createProxy } from "./api.js";
import { shareWeakMap } from "./builds.js";
import { formatToken, type Token } from "./token.js";

const tokens = shareWeakMap<Token>("tokens");

/** Returns a stub for `token` whose methods call `invoke`. */
export function createStub<Stub>(token: Token, invoke: (method: string, args: unknown[]) => unknown): Stub {
  const stub = createProxy(invoke);
  tokens.set(stub, token);
  return stub as Stub;
}

export function findToken(value: object): Token | undefined {
  return tokens.get(value);
}

export function requireToken(reference: object): Token {
  const token = findToken(reference);
  if (token === undefined) throw new TypeError("expected a reference from Client.getRef or from a result");
  return token;
}

/** Returns the text that `Client.getRef` accepts. Whoever has it can use the object, so store it as a secret. */
export function getToken(reference: Ref): string {
  return formatToken(requireToken(reference));
}
