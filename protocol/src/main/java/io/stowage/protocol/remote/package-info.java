/** The RPC clients and services of workers and coordinators. */
@NullMarked
package io.stowage.protocol.remote;

import org.jspecify.annotations.NullMarked;
