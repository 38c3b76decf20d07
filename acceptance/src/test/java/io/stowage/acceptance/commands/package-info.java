/** Tests of {@code stowage run} and {@code stowage sql} against a cluster in this process. */
@NullMarked
package io.stowage.acceptance.commands;

import org.jspecify.annotations.NullMarked;
