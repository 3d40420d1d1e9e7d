package creds

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"

	"github.com/shoal-fs/shoal/internal/base/ident"
)

// Credential lets its holder prove an Identity, and check the identities of others in the same cluster.
type Credential struct {
	cluster     ident.Cluster
	identity    Identity
	certificate *x509.Certificate
	authority   *x509.Certificate
	key         ed25519.PrivateKey
	// issued has the certificates that have been found to bear the authority's signature. A farm usually shares a few.
	issued sync.Map
}

// Load reads what Credential.Save wrote.
func Load(path string) (*Credential, error) { return load("credential", path, Parse) }

// Parse is the inverse of Credential.PEM.
func Parse(pem []byte) (*Credential, error) {
	key, chain, err := decodeBundle(pem)
	if err != nil {
		return nil, err
	}
	if chain[0].IsCA {
		return nil, errors.New("it is the cluster's authority: issue a credential with it")
	}
	if len(chain) != 2 {
		return nil, errors.New("expected the holder's certificate and then the authority's")
	}
	c := &Credential{certificate: chain[0], authority: chain[1], key: key}
	if c.cluster, err = clusterOf(c.authority); err != nil {
		return nil, err
	}
	if c.identity, err = c.Verify(chain); err != nil {
		return nil, err
	}
	return c, nil
}

// PEM returns the holder's certificate, the authority's certificate and the private key.
func (c *Credential) PEM() []byte { return encodeBundle(c.key, c.certificate, c.authority) }

// Save writes the credential to a file that only its owner can read.
func (c *Credential) Save(path string) error { return saveSecret(path, c.PEM()) }

// Identity returns what the credential proves.
func (c *Credential) Identity() Identity { return c.identity }

// Cluster returns the cluster that accepts the credential.
func (c *Credential) Cluster() ident.Cluster { return c.cluster }

// String keeps the key out of logs.
func (c *Credential) String() string {
	return fmt.Sprintf("%v credential %q of cluster %v", c.identity.Role, c.identity.Name, c.cluster)
}

// Certificate returns what to present in a TLS handshake.
func (c *Credential) Certificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{c.certificate.Raw}, PrivateKey: c.key, Leaf: c.certificate}
}

// TicketKey returns a key for TLS tickets that only the holders of this very credential have. So a server that can resume a
// session has the certificate with which that began.
func (c *Credential) TicketKey() [sha256.Size]byte {
	mac := hmac.New(sha256.New, c.key.Seed())
	mac.Write([]byte("shoal ticket key\x00"))
	mac.Write(c.certificate.Raw)
	return [sha256.Size]byte(mac.Sum(nil))
}

// Verify returns the identity of a peer that has proved, in a TLS handshake, that it has the key of presented[0].
// The cluster's authority must have signed that certificate itself. Host names and clocks play no part.
func (c *Credential) Verify(presented []*x509.Certificate) (Identity, error) {
	if len(presented) == 0 {
		return Identity{}, errors.New("no credential was presented")
	}
	cluster, err := clusterOf(presented[0])
	if err != nil {
		return Identity{}, err
	}
	if cluster != c.cluster {
		return Identity{}, fmt.Errorf("its credential is for cluster %v, not %v", cluster, c.cluster)
	}
	if _, known := c.issued.Load(string(presented[0].Raw)); known {
		return identityOf(presented[0])
	}
	if err := presented[0].CheckSignatureFrom(c.authority); err != nil {
		return Identity{}, fmt.Errorf("its credential was not issued by the authority of cluster %v: %w", c.cluster, err)
	}
	c.issued.Store(string(presented[0].Raw), nil)
	return identityOf(presented[0])
}
