/** Tables to and from files on the client's machine. */
@NullMarked
package io.stowage.cli.transfer;

import org.jspecify.annotations.NullMarked;
