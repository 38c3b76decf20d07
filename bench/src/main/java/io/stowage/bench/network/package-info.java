/** The links that a measured cluster runs on: capping them on one machine, and counting bytes. */
@NullMarked
package io.stowage.bench.network;

import org.jspecify.annotations.NullMarked;
