// The primitives that postcard and the value format share. A varint is LEB128.

export class ByteWriter {
  #buffer = Buffer.allocUnsafe(128);
  #length = 0;

  get length(): number {
    return this.#length;
  }

  writeByte(byte: number): this {
    this.#reserve(1);
    this.#buffer[this.#length++] = byte;
    return this;
  }

  /** `integer` must be a safe integer that is not negative. */
  writeVarint(integer: number): this {
    for (; integer >= 0x80; integer = Math.floor(integer / 0x80)) this.writeByte((integer % 0x80) | 0x80);
    return this.writeByte(integer);
  }

  writeBigVarint(integer: bigint): this {
    for (; integer >= 0x80n; integer >>= 7n) this.writeByte(Number(integer & 0x7fn) | 0x80);
    return this.writeByte(Number(integer));
  }

  /** Writes a safe integer in zigzag form. The sign goes into the first byte, since doubling could lose precision. */
  writeSignedVarint(integer: number): this {
    const magnitude = integer < 0 ? -integer - 1 : integer;
    const [firstByte, remainder] = [((magnitude % 64) << 1) | Number(integer < 0), Math.floor(magnitude / 64)];
    return remainder === 0 ? this.writeByte(firstByte) : this.writeByte(firstByte | 0x80).writeVarint(remainder);
  }

  writeFloat(number: number): this {
    this.#reserve(8);
    this.#length = this.#buffer.writeDoubleLE(number, this.#length);
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    this.#reserve(bytes.length);
    this.#buffer.set(bytes, this.#length);
    this.#length += bytes.length;
    return this;
  }

  writeSizedBytes(bytes: Uint8Array): this {
    return this.writeVarint(bytes.length).writeBytes(bytes);
  }

  writeString(text: string): this {
    return this.writeSizedBytes(Buffer.from(text));
  }

  finish(): Buffer {
    return this.#buffer.subarray(0, this.#length);
  }

  #reserve(byteCount: number): void {
    if (this.#length + byteCount <= this.#buffer.length) return;
    const grown = Buffer.allocUnsafe(2 * this.#length + byteCount);
    this.#buffer.copy(grown, 0, 0, this.#length);
    this.#buffer = grown;
  }
}

/** Throws a `RangeError` if the input ends early. */
export class ByteReader {
  readonly #buffer: Buffer;
  #offset = 0;

  constructor(buffer: Buffer) {
    this.#buffer = buffer;
  }

  readByte(): number {
    return this.#buffer.readUInt8(this.#offset++);
  }

  readBoolean(): boolean {
    return this.readByte() !== 0;
  }

  readVarint(): number {
    let integer = 0;
    for (let factor = 1; factor < 2 ** 64; factor *= 0x80) {
      const byte = this.readByte();
      integer += (byte & 0x7f) * factor;
      if (byte < 0x80) return integer;
    }
    throw new RangeError(`varint at offset=${this.#offset} exceeds 64 bits`);
  }

  readSignedVarint(): number {
    const firstByte = this.readByte();
    const magnitude = ((firstByte & 0x7f) >> 1) + (firstByte < 0x80 ? 0 : this.readVarint() * 64);
    return firstByte & 1 ? -magnitude - 1 : magnitude;
  }

  /** The result shares the input's memory. */
  readBytes(byteCount: number): Buffer {
    this.#requireBytes(byteCount);
    return this.#buffer.subarray(this.#offset, (this.#offset += byteCount));
  }

  readSizedBytes(): Buffer {
    return this.readBytes(this.readVarint());
  }

  readString(): string {
    return this.readSizedBytes().toString();
  }

  readOption<Item>(readItem: () => Item): Item | undefined {
    return this.readBoolean() ? readItem() : undefined;
  }

  /** Each item must take at least one byte. */
  readSequence<Item>(readItem: () => Item, itemCount = this.readVarint()): Item[] {
    this.#requireBytes(itemCount);
    return Array.from({ length: itemCount }, readItem);
  }

  finish(): void {
    if (this.#offset !== this.#buffer.length) throw new RangeError(`trailing bytes at offset=${this.#offset}`);
  }

  #requireBytes(byteCount: number): void {
    if (byteCount > this.#buffer.length - this.#offset) {
      throw new RangeError(`length=${byteCount} at offset=${this.#offset} exceeds the input`);
    }
  }
}
