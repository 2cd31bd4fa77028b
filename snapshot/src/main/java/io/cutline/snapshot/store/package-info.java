/** The places where a repository can lie, and the settings that name one. */
package io.cutline.snapshot.store;
