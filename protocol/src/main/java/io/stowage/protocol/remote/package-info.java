/** Both ends of the calls to workers and coordinators, over gRPC. */
@NullMarked
package io.stowage.protocol.remote;

import org.jspecify.annotations.NullMarked;
