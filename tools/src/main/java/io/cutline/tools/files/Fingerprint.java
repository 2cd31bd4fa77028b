package io.cutline.tools.files;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Stands for a set of documents, whatever their order. */
record Fingerprint(long documents, long hashSum) {
    static final Fingerprint EMPTY = new Fingerprint(0, 0);

    Fingerprint with(CutReader.Document document) {
        String text = document.width() + " " + document.id().length() + " " + document.id() + document.source();
        if (document.version().isPresent()) {
            text += document.version().getAsLong();
        }
        return with(text);
    }

    Fingerprint with(String text) {
        byte[] hash = Sha256.start().digest(text.getBytes(StandardCharsets.UTF_8));
        return new Fingerprint(documents + 1, hashSum + ByteBuffer.wrap(hash).getLong());
    }
}
