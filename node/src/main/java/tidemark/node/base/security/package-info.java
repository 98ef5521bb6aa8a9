/**
 * Who may talk to a node.
 *
 * <p>A cluster has an {@link tidemark.node.base.security.CertificateAuthority} of its own, and
 * whoever holds a certificate from it is a member. Host names are not compared: every member may do
 * everything anyway, and addresses may be forwarded or change. A process has at most one {@link
 * tidemark.node.base.security.TlsIdentity}; with one, all its links are mutual TLS, and without,
 * none is.
 *
 * <p>Until a connection has shown who it is, it waits in a {@link
 * tidemark.node.base.security.HandshakeLimiter}, which bounds what strangers can cost. {@code
 * docs/security.md} is the operator's view.
 */
package tidemark.node.base.security;
