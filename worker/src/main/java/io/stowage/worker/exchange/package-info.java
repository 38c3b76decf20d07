/** The receiving end of exchanges. Readers pull: nothing is sent that nobody has made room for. */
@NullMarked
package io.stowage.worker.exchange;

import org.jspecify.annotations.NullMarked;
