package io.cutline.acceptance.fuzz;

import io.cutline.core.data.Type;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.shard.document.DocumentParser;
import java.nio.charset.StandardCharsets;

/** The same bytes as a document, and as a text parameter of every type. With no socket between, it is the fastest target. */
final class ValuesTarget implements Target {
    private final DocumentParser documents = new DocumentParser(Victim.MAPPING);

    @Override
    public void feed(byte[] input) {
        Target.mayRefuse(() -> documents.parse(input));
        String text = new String(input, StandardCharsets.UTF_8);
        for (Type type : Type.values()) {
            Target.mayRefuse(() -> TextFormat.format(type, TextFormat.parse(type, text)));
        }
    }

    @Override
    public long allocatedBytes() {
        return THREADS.getCurrentThreadAllocatedBytes();
    }
}
