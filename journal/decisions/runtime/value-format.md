# The value format

## Problem

Every field, argument and result is a value. Reads are validated by comparing bytes, so equal values need equal
encodings. The engine converts straight between bytes and JavaScript, whose strings can hold lone surrogates. Every
request from outside must have its tokens checked, and most hold none.

## Options

These were compared on their properties. Only the last was built.

| Option | Why not |
|---|---|
| JSON | An earlier probe measured 17 µs per turn through JSON, against 2.6 µs with a Rust codec |
| CBOR or MessagePack | Their text is UTF-8, so lone surrogates need an extension, as do most other JavaScript types. A decoder would still need our own checks for canonical form |
| QuickJS's object serialization | Tied to one engine's version, and not meant for untrusted input |
| One tag byte per item, in prefix order | Chosen |

## Consequences

- The reader refuses every non-canonical encoding, such as `1.0` as a float, so a client cannot make two encodings of one
  value. Entry order is kept, because JavaScript can observe it.
- Containers carry an element count and no byte length. Replacing a token with a reference therefore changes no header,
  and is one pass that copies nothing when there is no token. The price is that skipping a value must read it.
- Strings are WTF-8, which equals UTF-8 for every well-formed string.
- A `bigint` has at most 32,768 bits, because its conversion to and from decimal text takes quadratic time.

The fuzz targets ran for 30 s each without a sanitizer, and found nothing: 1.3 million inputs for `value`, 1.9 million for
`value_json`, 11 million for `token`, 14 million for `row` and 1.5 million for `wire`.
