/** Who is asking, and what they may do. How they prove who they are is the server's business. */
package io.cutline.core.access;
