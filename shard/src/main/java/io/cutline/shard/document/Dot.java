package io.cutline.shard.document;

/** What a mapping tells of a dot in a key. */
enum Dot {
    /** It leads into an object, as in {@code "address.city"}. */
    STEP,
    /** It is a part of a name, as in {@code "example.com"}. */
    CHARACTER,
    UNKNOWN
}
