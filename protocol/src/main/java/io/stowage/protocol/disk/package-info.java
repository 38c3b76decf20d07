/** Queries about the local disk that both workers and coordinators need. */
@NullMarked
package io.stowage.protocol.disk;

import org.jspecify.annotations.NullMarked;
