/** The start of a client's connection: TLS, the startup message and SCRAM authentication. */
@NullMarked
package io.stowage.gateway.login;

import org.jspecify.annotations.NullMarked;
