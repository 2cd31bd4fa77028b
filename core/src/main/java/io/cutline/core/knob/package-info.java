/** Lets tests reach with a few rows what otherwise takes millions, or bad luck. Nothing here may change an answer. */
package io.cutline.core.knob;
