/** What the SQL front end sees of the engine: it starts a plan at a cut, and pulls the rows. */
package io.cutline.exec;
