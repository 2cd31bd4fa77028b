package io.cutline.metadata;

import java.util.Optional;

/**
 * Something that waits for an operator, and that only one node may know of.
 *
 * @param text what it is, and the command that ends it
 * @param fatal whether health is red for it
 * @param outsider the node that it takes to be outside the cluster. It is void if that node answers from within
 */
public record Doubt(String text, boolean fatal, Optional<String> outsider) {
    public static Doubt fatal(String text) {
        return new Doubt(text, true, Optional.empty());
    }
}
