/**
 * The receiving side of exchanges. Receivers pull their input, so nothing is sent before there is
 * room for it.
 */
@NullMarked
package io.stowage.worker.exchange;

import org.jspecify.annotations.NullMarked;
