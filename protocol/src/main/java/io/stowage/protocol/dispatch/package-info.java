/** The native engine: it hands each task to the worker that the job runner chose. */
@NullMarked
package io.stowage.protocol.dispatch;

import org.jspecify.annotations.NullMarked;
