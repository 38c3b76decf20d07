/** A cluster's certificates, and how two nodes prove to each other that they belong to it. */
@NullMarked
package io.stowage.protocol.security;

import org.jspecify.annotations.NullMarked;
