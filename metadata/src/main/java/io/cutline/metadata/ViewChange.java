package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/** A change to one {@link SavedView}. */
public sealed interface ViewChange {
    String name();

    /** What has the name afterwards. */
    Optional<SavedView> after();

    /** Throws unless it may be made to this. */
    void check(Optional<SavedView> before);

    /** A replacement must begin with the same columns, so whatever reads the view goes on working. */
    @Tag(0)
    record Put(SavedView view, boolean orReplace) implements ViewChange {
        @Override
        public String name() {
            return view.name();
        }

        @Override
        public Optional<SavedView> after() {
            return Optional.of(view);
        }

        @Override
        public void check(Optional<SavedView> before) {
            if (before.isPresent() && !orReplace) {
                throw SavedViews.nameInUse(name());
            }
            List<SavedView.Attribute> old = before.map(SavedView::columns).orElse(List.of());
            if (view.columns().size() < old.size()) {
                throw ErrorCode.INVALID_TABLE_DEFINITION.error("cannot drop columns from view");
            }
            for (int i = 0; i < old.size(); i++) {
                requireSame(old.get(i), view.columns().get(i));
            }
        }

        private static void requireSame(SavedView.Attribute old, SavedView.Attribute next) {
            if (!old.name().equals(next.name())) {
                throw ErrorCode.INVALID_TABLE_DEFINITION.error(
                        "cannot change name of view column \"", old.name(), "\" to \"", next.name(), '"');
            } else if (old.type() != next.type()) {
                throw ErrorCode.INVALID_TABLE_DEFINITION.error(
                        "cannot change data type of view column \"%s\" from %s to %s"
                                .formatted(
                                        old.name(),
                                        old.type().sqlName(),
                                        next.type().sqlName()));
            }
        }
    }

    @Tag(1)
    record Drop(String name, boolean ifExists) implements ViewChange {
        @Override
        public Optional<SavedView> after() {
            return Optional.empty();
        }

        @Override
        public void check(Optional<SavedView> before) {
            if (before.isEmpty() && !ifExists) {
                throw ErrorCode.INDEX_NOT_FOUND.error("view \"", name, "\" does not exist");
            }
        }
    }
}
