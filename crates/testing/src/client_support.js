// What the Node.js client's encoder of values imports from Node.js and from the rest of that client, for QuickJS.

/** The text of the token of each reference. */
export const tokens = new WeakMap();

export function findToken(value) {
  return tokens.get(value);
}

export function writeToken(writer, token) {
  writer.writeBytes(Uint8Array.fromBase64(token.slice("vt1_".length), { alphabet: "base64url" }));
}

export class CallError extends Error {
  name = "CallError";
}

export function RefusedError({ code, message }) {
  return Object.assign(new CallError(`${code}: ${message}`), { code });
}

// Only the decoder uses these.
export const [TOKEN_TAG, FACET_TOKEN_TAG, REVISION_TOKEN_TAG, readToken] = [];

export const types = {
  isMap: (value) => value instanceof Map,
  isSet: (value) => value instanceof Set,
  isDate: (value) => value instanceof Date,
  isUint8Array: (value) => value instanceof Uint8Array,
};

// The encoder uses these two only to avoid listing the keys of a `Uint8Array`. These results make it list them.
export const isDeepStrictEqual = () => false;
export const inspect = () => Symbol();

export class Buffer extends Uint8Array {
  static allocUnsafe = (length) => new Buffer(length);
  static isBuffer = (value) => value instanceof Buffer;

  static from(text, encoding) {
    if (encoding === "hex") return Uint8Array.fromHex(text);
    return Uint8Array.from(unescape(encodeURIComponent(text)), (character) => character.charCodeAt(0));
  }

  static concat(parts) {
    const joined = new Buffer(parts.reduce((length, part) => length + part.length, 0));
    parts.reduce((offset, part) => (joined.set(part, offset), offset + part.length), 0);
    return joined;
  }

  copy(target, targetStart, start, end) {
    target.set(this.subarray(start, end), targetStart);
  }

  writeDoubleLE(number, offset) {
    new DataView(this.buffer, this.byteOffset).setFloat64(offset, number, true);
    return offset + 8;
  }

  writeUInt32LE(integer, offset) {
    new DataView(this.buffer, this.byteOffset).setUint32(offset, integer, true);
  }
}
