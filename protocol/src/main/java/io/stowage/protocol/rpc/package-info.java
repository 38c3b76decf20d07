/**
 * RPC between nodes, over Netty: framing, deadlines, cancellation and the reporting of failures.
 */
@NullMarked
package io.stowage.protocol.rpc;

import org.jspecify.annotations.NullMarked;
