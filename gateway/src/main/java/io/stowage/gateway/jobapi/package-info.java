/** The HTTP job API, which submits, polls and cancels statements and fetches their rows. */
@NullMarked
package io.stowage.gateway.jobapi;

import org.jspecify.annotations.NullMarked;
