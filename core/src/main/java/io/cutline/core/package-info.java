/** What every module shares: coded errors here, and data, expressions, encoding and RPC in the packages below. */
package io.cutline.core;
