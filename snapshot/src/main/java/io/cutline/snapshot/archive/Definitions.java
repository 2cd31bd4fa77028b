package io.cutline.snapshot.archive;

import io.cutline.net.state.IndexTemplate;
import io.cutline.net.state.SavedView;
import java.util.List;

/** What a snapshot holds of the metadata, beside its indices. */
public record Definitions(List<IndexTemplate> templates, List<SavedView> views) {}
