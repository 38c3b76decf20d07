/** From a new socket to a known user. */
@NullMarked
package io.stowage.gateway.login;

import org.jspecify.annotations.NullMarked;
