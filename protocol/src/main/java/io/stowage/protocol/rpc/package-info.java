/** Servers and channels between nodes: who may call, how much, and how failures travel. */
@NullMarked
package io.stowage.protocol.rpc;

import org.jspecify.annotations.NullMarked;
