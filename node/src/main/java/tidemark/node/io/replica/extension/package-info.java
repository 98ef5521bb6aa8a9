/**
 * The SQL side of the library that is built from {@code extension/}: whether a server has loaded
 * it, the objects through which it is called, and what its errors say.
 */
package tidemark.node.io.replica.extension;
