/** From algebra to a logical plan: joins are lined up, conditions are pushed down, and unused columns are trimmed. */
package io.cutline.plan.rewrite;
