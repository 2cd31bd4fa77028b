/**
 * Certificates, passwords, and the users that they prove. What a user may then do is in {@link io.cutline.core.access}.
 */
package io.cutline.server.security;
