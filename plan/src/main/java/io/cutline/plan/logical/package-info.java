/** What a query means, as the SQL front end hands it to the engine. */
package io.cutline.plan.logical;
