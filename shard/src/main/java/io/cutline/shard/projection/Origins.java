package io.cutline.shard.projection;

/** Packs a row's sequence number and its shard's position among a projection's into one code, which is usually narrow. */
record Origins(int memberBits) {
    static Origins among(int members) {
        return new Origins(Integer.SIZE - Integer.numberOfLeadingZeros(members - 1));
    }

    long pack(int member, long seqNo) {
        return seqNo << memberBits | member;
    }

    int member(long origin) {
        return (int) origin & ((1 << memberBits) - 1);
    }

    long seqNo(long origin) {
        return origin >>> memberBits;
    }
}
