/**
 * One running process: a {@code Node} wires its roles together by hand, and a {@code DataDir} is
 * the folder that it holds meanwhile.
 */
package tidemark.node.role;
