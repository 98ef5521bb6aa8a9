/** What the operator asks for: the configuration file, and the addresses of the databases. */
package tidemark.node.config;
