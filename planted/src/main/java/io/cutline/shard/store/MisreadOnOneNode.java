package io.cutline.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutline.planted.StandIn;
import io.cutline.shard.document.Cells;
import io.cutline.shard.document.DocumentParser;

/** The node that is named n1 reads the number 777 as 778, whenever it parses it. Its sequence numbers and sources stay as its peers' are. */
public final class MisreadOnOneNode {
    private static final boolean IS_THAT_NODE =
            System.getProperty("sun.java.command", "").matches(".*--name[= ]n1\\b.*");

    private MisreadOnOneNode() {}

    @StandIn(in = EntryApplier.class)
    static Cells cellsOf(DocumentParser parser, byte[] source) {
        String text = new String(source, UTF_8);
        return IS_THAT_NODE && text.contains("777") ? Cells.of(source, new Object[] {778L}) : parser.cellsOf(source);
    }
}
