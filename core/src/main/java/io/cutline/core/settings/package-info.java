/** What an operator can set on a node. A session's settings are SQL's own. */
package io.cutline.core.settings;
