/** The {@code demo} command: a first look at a running cluster. */
package io.cutline.harness.demo;
