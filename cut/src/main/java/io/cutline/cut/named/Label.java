package io.cutline.cut.named;

import io.cutline.core.wire.Codec;
import io.cutline.metadata.History;
import io.cutline.metadata.NamedCut;
import java.util.Base64;

/**
 * What the first shard of each group keeps with its pin, so that the cut can be listed again without the metadata.
 *
 * @param cut with the group's own index only, and without its numbers
 * @param indices how many it has in all
 * @param listedIn a state of the metadata that had it. A later one that lacks it has deleted it, and not forgotten it
 */
record Label(NamedCut cut, int indices, History.Point listedIn) {
    static Label decode(String text) {
        return Codec.of(Label.class).decode(Base64.getDecoder().decode(text));
    }

    String encode() {
        return Base64.getEncoder().encodeToString(Codec.of(Label.class).encode(this));
    }

    NamedCut.Covered index() {
        return cut.indices().getFirst();
    }
}
