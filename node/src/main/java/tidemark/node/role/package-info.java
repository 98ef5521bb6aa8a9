/**
 * One running process: a {@code Node} wires its roles together by hand, and a {@code DataDir} is
 * the directory that it holds meanwhile.
 */
package tidemark.node.role;
