/**
 * Who may connect to a node.
 *
 * <p>A cluster has its own {@link tidemark.node.base.security.CertificateAuthority}, and whoever
 * holds a certificate from it is a member. Host names are not compared: every member may do
 * everything anyway, and addresses may be forwarded or change. A process has at most one {@link
 * tidemark.node.base.security.TlsIdentity}. With one, all its links use mutual TLS; without one,
 * none does.
 *
 * <p>Until a connection has authenticated, it counts against a {@link
 * tidemark.node.base.security.HandshakeLimiter}, which bounds the resources that unauthenticated
 * clients can use. {@code docs/operating/security.md} describes this for operators.
 */
package tidemark.node.base.security;
