package io.cutline.exec.keys;

import io.cutline.core.data.Column;
import java.util.UUID;

/** The field that some keys will be looked up in. Every node translates them into its own dictionary of that field. */
public record KeyField(UUID index, Column column) {}
