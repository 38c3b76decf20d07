/**
 * The calls that can be made to workers and coordinators, and their arguments, independent of the
 * transport.
 */
@NullMarked
package io.stowage.protocol.link;

import org.jspecify.annotations.NullMarked;
