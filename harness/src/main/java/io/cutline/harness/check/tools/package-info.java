/** The clients of {@code --beside tools}, which run load, import, COPY, backup and restore while nodes fail. */
package io.cutline.harness.check.tools;
