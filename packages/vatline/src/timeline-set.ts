// Decodes a set of timeline ids, which nodes send as a Roaring bitmap in its portable format, in base64.

const COOKIE_WITH_RUNS = 12347;
const MAX_ARRAY_LENGTH = 4096;
/** A bitmap with runs omits the offsets of fewer containers than this. */
const MIN_CONTAINER_COUNT_WITH_OFFSETS = 4;
const CONTAINER_SIZE = 1 << 16;

/** Returns the ids in ascending order. */
export function decodeTimelineSet(encoded: string): number[] {
  const bytes = Buffer.from(encoded, "base64");
  const hasRuns = bytes.readUInt16LE(0) === COOKIE_WITH_RUNS;
  const containerCount = hasRuns ? bytes.readUInt16LE(2) + 1 : bytes.readUInt32LE(4);
  const headerOffset = hasRuns ? 4 + Math.ceil(containerCount / 8) : 8;
  const hasOffsets = !hasRuns || containerCount >= MIN_CONTAINER_COUNT_WITH_OFFSETS;
  let offset = headerOffset + containerCount * (hasOffsets ? 8 : 4);
  const readWord = () => bytes.readUInt16LE((offset += 2) - 2);
  const isBitSet = (start: number, index: number) => (bytes.readUInt8(start + (index >> 3)) & (1 << (index & 7))) !== 0;
  const ids: number[] = [];
  for (let index = 0; index < containerCount; index++) {
    const base = bytes.readUInt16LE(headerOffset + 4 * index) * CONTAINER_SIZE;
    const idCount = bytes.readUInt16LE(headerOffset + 4 * index + 2) + 1;
    if (hasRuns && isBitSet(4, index)) {
      for (let runCount = readWord(); runCount > 0; runCount--) {
        const [first, extraCount] = [readWord(), readWord()];
        for (let value = first; value <= first + extraCount; value++) ids.push(base + value);
      }
    } else if (idCount <= MAX_ARRAY_LENGTH) {
      for (let remainingCount = idCount; remainingCount > 0; remainingCount--) ids.push(base + readWord());
    } else {
      for (let value = 0; value < CONTAINER_SIZE; value++) if (isBitSet(offset, value)) ids.push(base + value);
      offset += CONTAINER_SIZE / 8;
    }
  }
  return ids;
}
