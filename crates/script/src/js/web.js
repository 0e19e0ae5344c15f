// The deterministic parts of the web platform's globals.

import { host } from "vatline:host";

const MAX_RANDOM_BYTES = 65_536;
const URL_PARTS = ["origin", "href", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"];

function getBytes(source) {
  if (ArrayBuffer.isView(source)) return new Uint8Array(source.buffer, source.byteOffset, source.byteLength);
  if (source instanceof ArrayBuffer) return new Uint8Array(source);
  throw new TypeError("expected an ArrayBuffer, a typed array or a DataView");
}

// Stands in for a DOMException, which the sandbox lacks.
function createNamedError(name, message) {
  return Object.defineProperty(new Error(message), "name", { value: name, writable: true, configurable: true });
}

const crypto = {
  getRandomValues(array) {
    if (!ArrayBuffer.isView(array) || !/int/i.test(array[Symbol.toStringTag])) {
      throw createNamedError("TypeMismatchError", "getRandomValues: expected a typed array of integers");
    }
    const bytes = getBytes(array);
    if (bytes.length > MAX_RANDOM_BYTES) {
      const message = `getRandomValues: byteLength=${bytes.length} exceeds ${MAX_RANDOM_BYTES}`;
      throw createNamedError("QuotaExceededError", message);
    }
    for (let index = 0, word = 0; index < bytes.length; index++, word >>>= 8) {
      if (index % 4 === 0) word = host.getRandom() * 2 ** 32;
      bytes[index] = word;
    }
    return array;
  },

  randomUUID() {
    const bytes = crypto.getRandomValues(new Uint8Array(16));
    // The version and the variant of RFC 9562.
    bytes[6] = (bytes[6] & 0x0f) | 0x40;
    bytes[8] = (bytes[8] & 0x3f) | 0x80;
    return bytes.toHex().replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
  },
};

class TextEncoder {
  encoding = "utf-8";

  encode(text = "") {
    return host.encodeText(`${text}`.toWellFormed());
  }

  encodeInto(text, destination) {
    const bytes = this.encode(text);
    let written = Math.min(bytes.length, destination.length);
    while ((bytes[written] & 0xc0) === 0x80) written--;
    const prefix = bytes.subarray(0, written);
    destination.set(prefix);
    return { read: host.decodeText(prefix)[0].length, written };
  }
}

class TextDecoder {
  encoding = "utf-8";

  constructor(label = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!/^utf-?8$/i.test(label)) throw new RangeError(`TextDecoder supports only utf-8, got label=${label}`);
    Object.assign(this, { fatal, ignoreBOM });
  }

  decode(source = new Uint8Array(), { stream = false } = {}) {
    if (stream) throw new RangeError("TextDecoder does not support the option stream");
    const [text, isValid] = host.decodeText(getBytes(source));
    if (this.fatal && !isValid) throw new TypeError("the data is not valid UTF-8");
    return text[0] === "\ufeff" && !this.ignoreBOM ? text.slice(1) : text;
  }
}

const parseUrl = (text, base) => host.parseUrl(`${text}`.toWellFormed(), base === undefined ? base : `${base}`.toWellFormed());

/** Validation libraries take any exception from it, also a `ReferenceError`, for an invalid URL. */
class URL {
  #parts;

  constructor(text, base = undefined) {
    this.#parts = parseUrl(text, base);
    if (!this.#parts) throw new TypeError("Invalid URL");
  }

  static canParse(text, base = undefined) {
    return parseUrl(text, base) !== undefined;
  }

  static {
    for (const [index, name] of URL_PARTS.entries()) {
      Object.defineProperty(this.prototype, name, {
        get() {
          return this.#parts[index];
        },
      });
    }
  }

  get searchParams() {
    throw new TypeError("URL.searchParams is not available: read URL.search");
  }

  toString() {
    return this.href;
  }

  toJSON() {
    return this.href;
  }
}

Object.assign(globalThis, { crypto, self: globalThis, TextDecoder, TextEncoder, URL });
